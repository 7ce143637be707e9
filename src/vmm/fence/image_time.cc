#include "vmm/fence/image_time.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <utility>

namespace pageferry::fence {
namespace {

constexpr int64_t kPeriod = int64_t{1} << kImageTimeBits;
constexpr int64_t kSlack = 10;
constexpr time_t kYearInSeconds = time_t{365} * 24 * 3600;

long nanoseconds_for(uint64_t digest) { return static_cast<long>(digest % 1'000'000'000); }

int64_t tenths(const timespec& time) { return time.tv_sec * 10 + time.tv_nsec / 100'000'000; }

}  // namespace

std::optional<ImageTime> time_of_last_change(const std::string& path) {
  struct stat about{};
  if (::stat(path.c_str(), &about) != 0) return {};
  return ImageTime(std::max(tenths(about.st_mtim), tenths(about.st_ctim)) & (kPeriod - 1));
}

bool was_written_after(const std::string& path, ImageTime time) {
  struct stat about{};
  if (::stat(path.c_str(), &about) != 0) return false;
  // A write sets both times. One from months ago could pass for a later one, since times repeat.
  if (std::abs(tenths(about.st_ctim) - tenths(about.st_mtim)) >= kPeriod / 4) return false;
  const int64_t later_by = (tenths(about.st_mtim) - std::to_underlying(time)) & (kPeriod - 1);
  return later_by > kSlack && later_by < kPeriod / 2;
}

void touch(const std::string& path) { ::utimensat(AT_FDCWD, path.c_str(), nullptr, 0); }

bool stamp_as_stale(const std::string& path, uint64_t digest) {
  const timespec times[] = {{::time(nullptr) + kYearInSeconds, nanoseconds_for(digest)},
                            {.tv_nsec = UTIME_NOW}};
  if (::utimensat(AT_FDCWD, path.c_str(), times, 0) == 0) return true;
  touch(path);
  return false;
}

bool is_stamped_as_stale(const std::string& path, uint64_t digest) {
  struct stat about{};
  return ::stat(path.c_str(), &about) == 0 && about.st_atim.tv_sec > about.st_ctim.tv_sec &&
         about.st_atim.tv_nsec == nanoseconds_for(digest);
}

void remove_stamp(const std::string& path) {
  const timespec times[] = {{.tv_nsec = UTIME_NOW}, {.tv_nsec = UTIME_OMIT}};
  ::utimensat(AT_FDCWD, path.c_str(), times, 0);
}

}  // namespace pageferry::fence
