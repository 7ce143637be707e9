#include "vmm/qemu/hooks/mappings.h"

#include <sys/socket.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <fstream>
#include <functional>
#include <sstream>
#include <thread>

#include "base/lookup.h"
#include "base/synchronized.h"
#include "os/wait.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {

namespace fs = std::filesystem;

namespace {

// Reading a process's maps waits for its address space, which may be locked for ever.
constexpr Duration kPatienceForProcess = 2s;
constexpr unsigned kMostSearchers = 4;

// They are absent if the process has gone, or if the kernel hides it from this user.
Lookup<std::vector<MapsEntry>> look_up_mappings(const fs::path& process) {
  std::vector<MapsEntry> entries;
  std::ifstream maps(process / "maps");
  for (std::string line; std::getline(maps, line);) {
    // Few are shared, and parsing the rest would take most of the time.
    size_t sharing = line.find(' ') + std::strlen(" rwx");
    if (sharing >= line.size() || line[sharing] != 's') continue;
    uint64_t start = 0, end = 0, offset = 0, inode = 0;
    unsigned major = 0, minor = 0;
    char mark = 0;
    std::string access;
    std::istringstream(line) >> std::hex >> start >> mark >> end >> access >> offset >> major >>
        mark >> minor >> std::dec >> inode;
    entries.push_back({.start = start,
                       .bytes = end - start,
                       .offset = offset,
                       .file = {makedev(major, minor), inode},
                       .is_writable = access.contains('w')});
  }
  if (maps.is_open() && !maps.bad()) return entries;
  if (errno == ENOENT || errno == ESRCH || errno == EACCES || errno == EPERM) return std::nullopt;
  return fail_errno("reading {}/maps", process.native());
}

Result<std::vector<fs::path>> other_processes(const std::set<pid_t>& excused) {
  std::vector<fs::path> processes;
  std::error_code error;
  const fs::path self = fs::read_symlink("/proc/self", error);
  if (error) return fail("reading /proc/self: {}", error.message());
  for (fs::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    const std::string pid = entry->path().filename();
    if (pid != self && pid.find_first_not_of("0123456789") == std::string::npos &&
        !excused.contains(std::stoi(pid)))
      processes.push_back(entry->path());
  }
  // AppArmor hides all other processes from a confined QEMU.
  if (error && error != std::errc::permission_denied)
    return fail("listing /proc: {}", error.message());
  return processes;
}

// A search of other processes for a writer of our files. Any thread may use it.
class Search {
 public:
  Search(std::vector<MapsEntry> ours, std::vector<fs::path> processes)
      : ours_(std::move(ours)), processes_(std::move(processes)) {}

  bool has_more() const { return next_ < processes_.size() && writer_ == nullptr; }

  void run() {
    for (size_t index = 0; writer_ == nullptr && (index = next_++) < processes_.size(); ++done_) {
      auto writes = std::bind_front(&Search::writes_to_ours, this);
      const Lookup<std::vector<MapsEntry>> theirs = look_up_mappings(processes_[index]);
      if (theirs.is_unknown()) doubt_.store(theirs.doubt());
      if (theirs.is_found() && std::ranges::any_of(*theirs, writes)) writer_ = &processes_[index];
    }
  }

  // Returns once the search is over, or has got no further for a while.
  void await_standstill() const {
    Instant deadline;
    for (size_t seen = SIZE_MAX; done_ < processes_.size() && writer_ == nullptr;) {
      if (size_t done = done_; std::exchange(seen, done) != done)
        deadline = now() + kPatienceForProcess;
      if (now() >= deadline) return;
      std::this_thread::sleep_for(500us);
    }
  }

  Result<> verdict() const {
    if (const fs::path* writer = writer_) {
      return fail("process {} has mapped guest memory, and its writes would not be logged",
                  writer->filename().native());
    }
    const std::optional<Error> doubt = doubt_.load();
    if (!doubt && !has_more()) return {};
    return fail("it is not known whether another process has mapped guest memory: {}",
                doubt ? doubt->message : "no thread is free to look");
  }

 private:
  bool writes_to_ours(const MapsEntry& theirs) const {
    return theirs.is_writable && std::ranges::any_of(ours_, [&](const MapsEntry& own) {
             return own.file == theirs.file && own.offset < theirs.offset + theirs.bytes &&
                    theirs.offset < own.offset + own.bytes;
           });
  }

  const std::vector<MapsEntry> ours_;
  const std::vector<fs::path> processes_;
  std::atomic<size_t> next_ = 0;
  std::atomic<size_t> done_ = 0;
  std::atomic<const fs::path*> writer_ = nullptr;
  Synchronized<std::optional<Error>> doubt_;
};

}  // namespace

std::vector<MapsEntry> shared_mappings_of(const fs::path& process) {
  const Lookup<std::vector<MapsEntry>> found = look_up_mappings(process);
  return found.is_found() ? *found : std::vector<MapsEntry>();
}

std::set<pid_t> socket_peers() {
  std::set<pid_t> peers;
  std::error_code error;
  for (fs::directory_iterator entry("/proc/self/fd", error), end; entry != end;
       entry.increment(error)) {
    ucred peer{};
    socklen_t size = sizeof peer;
    if (::getsockopt(std::stoi(entry->path().filename()), SOL_SOCKET, SO_PEERCRED, &peer, &size) ==
        0)
      peers.insert(peer.pid);
  }
  return peers;
}

Result<> check_no_other_writers(std::vector<MapsEntry> ours, const std::set<pid_t>& excused) {
  constinit static std::atomic<unsigned> searchers = 0;  // Also those of earlier searches.
  auto search = std::make_shared<Search>(std::move(ours), PF_TRY(other_processes(excused)));
  // Each thread goes on until it is stuck at a process, and then the next takes the rest.
  while (search->has_more() && searchers < kMostSearchers) {
    ++searchers;
    if (!start_thread("pf-mappings", [search] { search->run(), --searchers; })) {
      --searchers;
      break;
    }
    search->await_standstill();
  }
  return search->verdict();
}

}  // namespace pageferry::qemu
