// Probes the second way to lend: guest memory on transparent huge shmem, mapped 4 KiB at a time
// with UFFDIO_CONTINUE, and as a huge page once it is whole. Run it as root:
//   g++ -std=c++20 -O2 -pthread huge_shmem.cc && unshare -m ./a.out
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

constexpr size_t kPage = 2 << 20, kPages = 256, kBytes = kPage * kPages;
constexpr int kCollapse = 25;  // MADV_COLLAPSE

double time_us(auto work) {
  auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start)
      .count();
}

void report(const char* what, std::vector<double> us) {
  std::ranges::sort(us);
  std::printf("%s: p50 %.1f us, p99 %.1f us\n", what, us[us.size() / 2], us[us.size() * 99 / 100]);
}

long huge_mapped_kib(const char* at) {
  std::ifstream smaps("/proc/self/smaps");
  bool ours = false;
  for (std::string line; std::getline(smaps, line);) {
    ours |= std::strtoul(line.c_str(), nullptr, 16) == reinterpret_cast<unsigned long>(at);
    if (ours && line.starts_with("ShmemPmdMapped:")) return std::stol(line.substr(15));
  }
  return -1;
}

int main() {
  if (mount("none", "/mnt", "tmpfs", 0, "huge=always") != 0) return std::perror("mount"), 1;
  int file = open("/mnt", O_TMPFILE | O_RDWR, 0600);
  if (ftruncate(file, kBytes) != 0) return 1;
  auto map = [&] { return (char*)mmap(0, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0); };
  char *agent = map(), *guest = map();
  madvise(agent, kBytes, MADV_POPULATE_WRITE);
  std::printf("got %ld of %zu KiB as huge pages\n", huge_mapped_kib(agent), kBytes >> 10);

  int uffd = syscall(SYS_userfaultfd, 0);
  uffdio_api api{UFFD_API, UFFD_FEATURE_MINOR_SHMEM};
  uffdio_register all{{(unsigned long)guest, kBytes}, UFFDIO_REGISTER_MODE_MINOR};
  if (ioctl(uffd, UFFDIO_API, &api) || ioctl(uffd, UFFDIO_REGISTER, &all)) return 1;
  auto place = [&](size_t offset, size_t bytes) {
    uffdio_continue request{{(unsigned long)guest + offset, bytes}};
    ioctl(uffd, UFFDIO_CONTINUE, &request);
  };

  std::vector<double> lend, rest, collapse;
  for (size_t page = 0; page < kPages; ++page)
    lend.push_back(time_us([&] { place(page * kPage, 4096); }));
  std::atomic<bool> stop = false;
  std::atomic<long> written = 0;
  std::vector<std::jthread> writers;
  for (int i = 0; i < 4; ++i) {
    writers.emplace_back([&] {
      long count = 0;
      for (; !stop; ++count) ++std::atomic_ref(*(long*)(guest + count % kPages * kPage));
      written += count;
    });
  }
  int early = 0;
  for (size_t page = 0; page < kPages; ++page) {
    rest.push_back(time_us([&] { place(page * kPage + 4096, kPage - 4096); }));
  }
  early = madvise(guest, kPage, kCollapse) == 0;
  std::printf("while registered: collapse %s, %ld KiB mapped huge\n", early ? "works" : "fails",
              huge_mapped_kib(guest));
  ioctl(uffd, UFFDIO_UNREGISTER, &all.range);
  for (size_t page = 0; page < kPages; ++page) {
    collapse.push_back(time_us([&] { madvise(guest + page * kPage, kPage, kCollapse); }));
  }
  stop = true;
  writers.clear();
  for (size_t page = 0; page < kPages; ++page) written -= *(long*)(guest + page * kPage);
  report("lending 4 KiB", lend);
  report("mapping the rest of a page", rest);
  report("collapsing a page", collapse);
  std::printf("at the end: %ld KiB mapped huge, %ld writes lost\n", huge_mapped_kib(guest),
              written.load());
}
