#include "agent/observing/thread_names.h"

#include <fmt/core.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

namespace pageferry {

std::optional<std::string> ThreadNames::find(pid_t process, ThreadId thread) {
  if (!names_.contains(thread.value)) read_new_threads(process);
  if (auto name = names_.find(thread.value); name != names_.end()) return name->second;
  return names_.empty() ? std::optional("") : std::nullopt;
}

void ThreadNames::read_new_threads(pid_t process) {
  std::error_code error;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", process), error), end;
       task != end; task.increment(error)) {
    if (read_.contains(task->path())) continue;
    std::ifstream status(task->path() / "status");
    std::string name;
    for (std::string line; std::getline(status, line);) {
      std::string last_field = line.substr(line.rfind('\t') + 1);
      if (line.starts_with("Name:")) name = last_field;
      if (!line.starts_with("NSpid:")) continue;
      names_[std::strtoull(last_field.c_str(), nullptr, 10)] = name;
      read_.insert(task->path());
    }
  }
}

}  // namespace pageferry
