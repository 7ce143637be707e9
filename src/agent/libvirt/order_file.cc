#include "agent/libvirt/order_file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "agent/host/records/state_file.h"
#include "agent/migration/offer_note.h"
#include "os/process.h"

namespace pageferry {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kOrder = ".order";
constexpr std::string_view kLock = ".lock";
constexpr std::string_view kProcess = ".process";
constexpr std::string_view kSocket = ".had-socket";
constexpr std::string_view kPaused = ".was-paused";
constexpr std::string_view kMoved = ".moved";
constexpr std::string_view kFailed = ".failed";
constexpr std::string_view kEnded = ".ended";      // The order, last modified at its ending.
constexpr std::string_view kUnknown = ".unknown";  // The same.
constexpr std::string_view kDoubt = ".doubt";
constexpr std::string_view kRedirected = ".redirected";

constexpr const char* kWrapper =
    R"((shift 3; exec "$@") || { status=$?; true >"$3"; exit $status; }; )"
    R"([ -e "$1" ] || true >"$2"; exit 0)";

std::optional<int64_t> written_unix_ms(const fs::path& file) {
  struct stat facts{};
  if (::stat(file.c_str(), &facts) != 0) return std::nullopt;
  return facts.st_mtim.tv_sec * 1000 + facts.st_mtim.tv_nsec / 1'000'000;
}

// One that nobody has reaped is still in /proc.
bool may_live(pid_t process, uint64_t born) {
  Fd handle(static_cast<int>(::syscall(SYS_pidfd_open, process, 0)));
  if (!handle) return errno != ESRCH;
  pollfd exit{handle.get(), POLLIN};
  if (::poll(&exit, 1, 0) > 0) return false;
  Result<Birth> birth = birth_of(process);
  return !birth || birth->ticks_since_boot == born;
}

}  // namespace

Result<OrderFile> OrderFile::create(const fs::path& dir, const v1::Migration& order, Fd& lock) {
  OrderFile file;
  file.dir_ = dir;
  file.order_ = order;
  PF_TRY(state_file::write(file.path(kOrder), order));
  std::ofstream(file.unoffered_file()).close();
  lock = Fd(::open(file.path(kLock).c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
  if (lock && ::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return file;
  auto failure = fail_errno("locking {}", file.path(kLock).native());
  file.remove();
  return failure;
}

std::vector<OrderFile> OrderFile::find_all(const fs::path& dir) {
  std::vector<OrderFile> files;
  std::error_code error;
  for (fs::directory_iterator entry(dir, error), end; entry != end; entry.increment(error)) {
    OrderFile file;
    file.dir_ = dir;
    const fs::path& path = entry->path();
    file.is_unknown_ = path.extension() == kUnknown;
    bool has_ended = file.is_unknown_ || path.extension() == kEnded;
    if (has_ended) file.ended_unix_ms_ = written_unix_ms(path);
    if ((path.extension() == kOrder || file.ended_unix_ms_) &&
        state_file::read(path, file.order_)) {
      files.push_back(std::move(file));
    }
  }
  std::ranges::sort(files, {}, [](const OrderFile& file) { return file.order_.started_unix_ms(); });
  return files;
}

// If this fails, the lock goes on standing for it.
void OrderFile::note_process(pid_t process) const {
  if (Result<Birth> birth = birth_of(process)) {
    std::ofstream(path(kProcess)) << fmt::format("{} {}\n", process, birth->ticks_since_boot);
  }
}

void OrderFile::note_socket() const { std::ofstream(path(kSocket)).close(); }

bool OrderFile::had_socket() const { return ::access(path(kSocket).c_str(), F_OK) == 0; }

void OrderFile::note_redirected() const { std::ofstream(path(kRedirected)).close(); }

bool OrderFile::was_redirected() const { return ::access(path(kRedirected).c_str(), F_OK) == 0; }

void OrderFile::note_paused() const { std::ofstream(path(kPaused)).close(); }

bool OrderFile::was_paused() const { return ::access(path(kPaused).c_str(), F_OK) == 0; }

bool OrderFile::may_be_running() const {
  pid_t process = 0;
  uint64_t born = 0;
  if (std::ifstream(path(kProcess)) >> process >> born) return may_live(process, born);
  Fd lock(::open(path(kLock).c_str(), O_RDONLY | O_CLOEXEC));
  return lock ? ::flock(lock.get(), LOCK_SH | LOCK_NB) != 0 : errno != ENOENT;
}

void OrderFile::remove() const {
  for (std::string_view extension : {kProcess, kLock, kOrder, kMoved, kFailed, kSocket, kPaused})
    ::unlink(path(extension).c_str());
  assume_an_offer();
}

void OrderFile::keep_as_moved(int64_t unix_ms) const { keep_as(kEnded, unix_ms); }

// The rename needs no room, so a full file system costs only the reason.
void OrderFile::keep_as_unknown(int64_t unix_ms, const Doubt& doubt) const {
  std::ofstream(path(kDoubt)) << fmt::format("{:d} {}\n", doubt.may_have_failed, doubt.reason);
  keep_as(kUnknown, unix_ms);
}

std::optional<OrderFile::Doubt> OrderFile::doubt() const {
  if (!is_unknown_) return std::nullopt;
  Doubt doubt;
  std::ifstream in(path(kDoubt));
  if (in >> doubt.may_have_failed >> std::ws && std::getline(in, doubt.reason) && !in.eof())
    return doubt;
  return Doubt{.reason = "an earlier agent could not tell where the domain is"};
}

void OrderFile::keep_as(std::string_view extension, int64_t unix_ms) const {
  const timespec time{.tv_sec = unix_ms / 1000, .tv_nsec = unix_ms % 1000 * 1'000'000};
  const timespec times[] = {time, time};
  if (::utimensat(AT_FDCWD, path(kOrder).c_str(), times, 0) == 0)
    std::ignore = ::rename(path(kOrder).c_str(), path(extension).c_str());
  remove();
}

void OrderFile::forget() const {
  for (std::string_view extension : {kEnded, kUnknown, kDoubt, kRedirected})
    ::unlink(path(extension).c_str());
}

std::vector<std::string> OrderFile::wrap(std::span<const std::string> command,
                                         const fs::path& domains_file) const {
  std::vector<std::string> words{"/bin/sh",    "-c",         kWrapper,     "sh",
                                 domains_file, path(kMoved), path(kFailed)};
  words.insert(words.end(), command.begin(), command.end());
  return words;
}

bool OrderFile::has_succeeded() const { return ::access(path(kMoved).c_str(), F_OK) == 0; }

bool OrderFile::had_failed_by(int64_t unix_ms) const {
  return written_unix_ms(path(kFailed)).value_or(INT64_MAX) < unix_ms;
}

bool OrderFile::has_moved() const {
  return has_succeeded() && ::access(unoffered_file().c_str(), F_OK) == 0;
}

void OrderFile::assume_an_offer() const { ::unlink(unoffered_file().c_str()); }

fs::path OrderFile::unoffered_file() const {
  return offer_note::unoffered_file(dir_.parent_path(), order_.vm());
}

fs::path OrderFile::path(std::string_view extension) const {
  return dir_ / fmt::format("{}{}", order_.id(), extension);
}

}  // namespace pageferry
