#include "daemon/log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "os/wait.h"

namespace pageferry::log {
namespace {

constexpr size_t kQueuedLines = 2048;
constexpr size_t kMaxStringBytes = 2048;

// Writes to the descriptor itself. Stuck inside stdio, it would hold a lock that others need.
class StderrSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  EventFd flushed;

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    for (std::string_view left(line.data(), line.size()); !left.empty();) {
      ssize_t written = ::write(STDERR_FILENO, left.data(), left.size());
      if (written < 0 && errno != EINTR) return;
      if (written > 0) left.remove_prefix(written);
    }
  }
  void flush_() override { flushed.ring(); }
};

struct Logger {
  Logger() {
    lines->set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ",%v})", spdlog::pattern_time_type::utc);
  }

  std::shared_ptr<StderrSink> sink = std::make_shared<StderrSink>();
  std::shared_ptr<spdlog::details::thread_pool> writer =
      std::make_shared<spdlog::details::thread_pool>(kQueuedLines, 1);
  std::shared_ptr<spdlog::async_logger> lines = std::make_shared<spdlog::async_logger>(
      "", sink, writer, spdlog::async_overflow_policy::overrun_oldest);
};

// There is one, as there is one stderr. It is never destroyed, for that would wait for stderr.
Logger& logger() {
  static Logger* const instance = new Logger;
  return *instance;
}

std::string to_json(std::string_view text) {
  return nlohmann::json(text.substr(0, kMaxStringBytes))
      .dump(-1, ' ', /*ensure_ascii=*/true, nlohmann::json::error_handler_t::replace);
}

std::string to_json(auto scalar) { return nlohmann::json(scalar).dump(); }

void write(spdlog::level::level_enum level, std::string_view level_name, std::string_view event,
           Fields fields) {
  if (!logger().lines->should_log(level)) return;
  std::string text = fmt::format(R"("level":"{}","event":{})", level_name, to_json(event));
  for (const Field& field : fields) {
    text += fmt::format(",{}:{}", to_json(field.key),
                        std::visit([](auto value) { return to_json(value); }, field.value));
  }
  logger().lines->log(level, text);
}

}  // namespace

void debug(std::string_view event, Fields fields) {
  write(spdlog::level::debug, "debug", event, fields);
}

void info(std::string_view event, Fields fields) {
  write(spdlog::level::info, "info", event, fields);
}

void warn(std::string_view event, Fields fields) {
  write(spdlog::level::warn, "warn", event, fields);
}

void error(std::string_view event, Fields fields) {
  write(spdlog::level::err, "error", event, fields);
}

void set_level(std::string_view level) {
  logger().lines->set_level(spdlog::level::from_str(std::string(level)));
}

void flush() {
  logger().lines->flush();
  logger().sink->flushed.wait(now() + 1s);
}

}  // namespace pageferry::log
