// pageferry-load THREADS LOAD_MIB DISK_MIB keeps a real guest busy, and checks all that it reads.
//
// THREADS threads rewrite random records in LOAD_MIB of memory, and others read /dev/vda with
// O_DIRECT into DISK_MIB more. A connection to port 7000 has everything checked once more, and gets
// the counts as a line of JSON. It is the guest's init, so any failure here is a kernel panic.

#include <fcntl.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <latch>
#include <random>
#include <span>
#include <thread>
#include <vector>

namespace {

constexpr size_t kMiB = 1 << 20;
constexpr size_t kRecordBytes = 8192;
constexpr size_t kReadBytes = 256 << 10;
constexpr unsigned kReaders = 4;
constexpr uint16_t kPort = 7000;

struct Board {
  std::atomic<uint64_t> writes, disk_reads, wrong;
  std::atomic<unsigned> audits_asked, audits_done;
};

void require(bool condition, const char* step) {
  if (condition) return;
  std::perror(step);
  std::_Exit(1);
}

// Memory in slots, each of which holds a run of consecutive words. So does the disk as a whole.
class Slots {
 public:
  Slots(Board& board, size_t bytes, size_t slot_bytes)
      : board_(board), words_(slot_bytes / 8), firsts_(bytes / slot_bytes) {
    void* memory =
        ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    require(memory != MAP_FAILED, "mmap");
    ::madvise(memory, bytes, MADV_HUGEPAGE);
    memory_ = static_cast<uint64_t*>(memory);
    for (size_t slot = 0; slot < size(); ++slot) write(slot, slot * words_ + 1);
  }

  size_t size() const { return firsts_.size(); }

  // Notes what the slot is about to hold, and returns it.
  std::span<uint64_t> assign(size_t slot, uint64_t first) {
    firsts_[slot] = first;
    return {memory_ + slot * words_, words_};
  }

  void write(size_t slot, uint64_t first) {
    for (uint64_t& word : assign(slot, first)) word = first++;
  }

  void check(size_t slot) {
    uint64_t expected = firsts_[slot], difference = 0;
    for (uint64_t word : std::span(memory_ + slot * words_, words_))
      difference |= word ^ expected++;
    // A reboot takes the count with it, but not the console's log.
    if (difference != 0 && board_.wrong++ == 0) std::fputs("pageferry-load: wrong data\n", stderr);
  }

  void audit_if_asked() {
    if (audits_ == board_.audits_asked) return;
    for (size_t slot = 0; slot < size(); ++slot) check(slot);
    ++audits_;
    ++board_.audits_done;
  }

 private:
  Board& board_;
  size_t words_;
  std::vector<uint64_t> firsts_;
  uint64_t* memory_;
  unsigned audits_ = 0;
};

// The first vCPU is left to Redis.
void rewrite(Board& board, std::latch& ready, unsigned index, size_t bytes) {
  cpu_set_t cpus{};
  CPU_SET(index + 1, &cpus);
  ::sched_setaffinity(0, sizeof cpus, &cpus);
  Slots records(board, bytes, kRecordBytes);
  ready.count_down();
  for (std::mt19937_64 random(index);; ++board.writes) {
    size_t slot = random() % records.size();
    records.check(slot);
    records.write(slot, random());
    records.audit_if_asked();
  }
}

// Like a database's buffer pool, a slot stays untouched for long after the disk has filled it.
void read_disk(Board& board, std::latch& ready, unsigned index, size_t bytes) {
  int disk = ::open("/dev/vda", O_RDONLY | O_DIRECT);
  require(disk >= 0, "opening /dev/vda");
  uint64_t places = ::lseek(disk, 0, SEEK_END) / kReadBytes;
  Slots pool(board, bytes, kReadBytes);
  ready.count_down();
  std::mt19937_64 random(index);
  for (size_t slot = 0;; slot = (slot + 1) % pool.size(), ++board.disk_reads) {
    pool.check(slot);
    uint64_t offset = random() % places * kReadBytes;
    void* buffer = pool.assign(slot, offset / 8).data();
    require(::pread(disk, buffer, kReadBytes, static_cast<off_t>(offset)) == kReadBytes, "pread");
    pool.check(slot);
    pool.audit_if_asked();
  }
}

void serve_audits(Board& board, size_t workers) {
  int listener = ::socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(kPort)};
  require(::bind(listener, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0, "bind");
  require(::listen(listener, 1) == 0, "listen");
  for (;;) {
    int client = ::accept(listener, nullptr, nullptr);
    for (unsigned asked = ++board.audits_asked; board.audits_done < asked * workers;) {
      ::usleep(10'000);
    }
    ::dprintf(client, "{\"writes\": %lu, \"disk_reads\": %lu, \"wrong\": %lu}\n",
              board.writes.load(), board.disk_reads.load(), board.wrong.load());
    ::close(client);
  }
}

}  // namespace

int main(int argc, char** argv) {
  require(argc == 4, "usage: pageferry-load THREADS LOAD_MIB DISK_MIB");
  size_t threads = std::stoul(argv[1]), load_mib = std::stoul(argv[2]);
  size_t disk_mib = std::stoul(argv[3]), readers = disk_mib > 0 ? kReaders : 0;

  Board board;
  std::latch ready(static_cast<ptrdiff_t>(threads + readers));
  std::vector<std::jthread> workers;
  for (unsigned i = 0; i < threads; ++i) {
    workers.emplace_back([&, i] { rewrite(board, ready, i, load_mib * kMiB / threads); });
  }
  for (unsigned i = 0; i < readers; ++i) {
    workers.emplace_back([&, i] { read_disk(board, ready, i, disk_mib * kMiB / readers); });
  }
  ready.wait();
  serve_audits(board, workers.size());
}
