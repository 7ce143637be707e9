#include "vmm/fence/image_time.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace pageferry::fence {
namespace {

constexpr int64_t kPeriod = int64_t{1} << kImageTimeBits;
constexpr int64_t kSlack = 10;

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

}  // namespace pageferry::fence
