#include "os/memfd.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

namespace pageferry {
namespace {

constexpr int kSizeSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;

}  // namespace

Result<Fd> create_memfd(const char* name, uint64_t bytes) {
  Fd memfd(::memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!memfd || ::ftruncate(memfd.get(), static_cast<off_t>(bytes)) != 0 ||
      ::fcntl(memfd.get(), F_ADD_SEALS, kSizeSeals) != 0) {
    return fail_errno("creating the memfd {}", name);
  }
  return memfd;
}

Result<Fd> create_memfd(const char* name, std::span<const std::byte> contents) {
  Fd memfd = PF_TRY(create_memfd(name, contents.size()));
  for (size_t done = 0; done < contents.size();) {
    ssize_t written =
        ::pwrite(memfd.get(), &contents[done], contents.size() - done, static_cast<off_t>(done));
    if (written <= 0) return fail_errno("filling the memfd {}", name);
    done += written;
  }
  return memfd;
}

bool refuse_holes(int memfd, bool refuses) {
  int flags = refuses ? FS_IMMUTABLE_FL : 0;
  return ::ioctl(memfd, FS_IOC_SETFLAGS, &flags) == 0;
}

// It gives up on 2 MiB as soon as it sees that something holds one of their pages, as a pipe does.
Result<Fd> refuse_collapse(std::span<std::byte> mapped) {
  constexpr size_t kHugeBytes = 2 << 20, kSlotBytes = 4096;
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC | O_NONBLOCK) != 0) return fail_errno("making a pipe");
  Fd holder(ends[0]), filler(ends[1]);
  const size_t slots =
      std::min<size_t>(mapped.size() / kHugeBytes + 1, 256);  // As anyone may have.
  ::fcntl(filler.get(), F_SETPIPE_SZ, slots * kSlotBytes);
  for (size_t at = 0; at < mapped.size(); at += kHugeBytes) {
    iovec byte{&mapped[at], 1};
    ::vmsplice(filler.get(), &byte, 1, SPLICE_F_NONBLOCK);
  }
  return holder;
}

Result<uint64_t> memfd_size(const Fd& memfd) {
  // Seals come first: asking for them never calls into a file system that a stranger serves.
  int seals = ::fcntl(memfd.get(), F_GET_SEALS);
  struct statfs system{};
  struct stat file{};
  if (seals < 0 || (seals & kSizeSeals) != kSizeSeals || ::fstatfs(memfd.get(), &system) != 0 ||
      system.f_type != TMPFS_MAGIC || ::fstat(memfd.get(), &file) != 0) {
    return fail(Error::Kind::kInvalid, "the descriptor is not a plain memfd of sealed size");
  }
  return file.st_size;
}

Result<std::vector<std::byte>> read_memfd(const Fd& memfd, uint64_t max_bytes) {
  uint64_t bytes = PF_TRY(memfd_size(memfd));
  if (bytes > max_bytes) {
    return fail(Error::Kind::kInvalid, "the memfd holds {} bytes, over the limit of {}", bytes,
                max_bytes);
  }
  std::vector<std::byte> contents(bytes);
  for (size_t done = 0; done < bytes;) {
    ssize_t got = ::pread(memfd.get(), &contents[done], bytes - done, static_cast<off_t>(done));
    if (got <= 0) return fail_errno("reading a memfd");
    done += got;
  }
  return contents;
}

Result<MemfdView> MemfdView::map(const Fd& memfd, uint64_t bytes) {
  if (bytes == 0) return MemfdView(nullptr, 0);
  void* start = ::mmap(nullptr, bytes, PROT_READ, MAP_SHARED | MAP_POPULATE, memfd.get(), 0);
  if (start == MAP_FAILED) return fail_errno("mapping a memfd");
  return MemfdView(static_cast<std::byte*>(start), bytes);
}

void MemfdView::Unmap::operator()(std::byte* start) const { ::munmap(start, bytes); }

}  // namespace pageferry
