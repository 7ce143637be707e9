#include "link/proxy/spool.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "base/units.h"

namespace pageferry::link {

Spool::Spool() {
  int ends[2];
  if (::pipe2(ends, O_NONBLOCK | O_CLOEXEC) != 0) return;  // Everything is copied then.
  pipe_out_ = Fd(ends[0]);
  pipe_in_ = Fd(ends[1]);
  // The size counts 4 KiB for each slot, but a slot holds up to 32 KiB. Over 1 MiB takes privilege.
  if (::fcntl(ends[1], F_SETPIPE_SZ, 4 * kMiB) < 0) ::fcntl(ends[1], F_SETPIPE_SZ, kMiB);
}

uint64_t Spool::fill(int socket, uint64_t bytes) {
  ssize_t moved = ::splice(socket, nullptr, pipe_in_.get(), nullptr, bytes, SPLICE_F_NONBLOCK);
  if (moved <= 0) return fill_by_copy(socket, bytes);
  if (runs_.empty() || !runs_.back().copy.empty()) runs_.emplace_back();
  runs_.back().bytes += moved;
  return moved;
}

uint64_t Spool::fill_corrupted(int socket, uint64_t bytes) {
  uint64_t copied = fill_by_copy(socket, bytes);
  if (copied > 0) runs_.back().copy[copied / 2] ^= 1;
  return copied;
}

uint64_t Spool::fill_by_copy(int socket, uint64_t bytes) {
  std::vector<char> copy(bytes);
  ssize_t copied = ::recv(socket, copy.data(), bytes, 0);
  if (copied <= 0) return 0;
  copy.resize(copied);
  runs_.push_back({.bytes = copy.size(), .copy = std::move(copy)});
  return copied;
}

Result<uint64_t> Spool::drain(int socket, uint64_t bytes) {
  uint64_t total = 0;
  while (total < bytes) {
    PF_CHECK(!runs_.empty());
    Run& run = runs_.front();
    uint64_t wanted = std::min(run.bytes, bytes - total);
    ssize_t written =
        run.copy.empty()
            ? ::splice(pipe_out_.get(), nullptr, socket, nullptr, wanted, SPLICE_F_NONBLOCK)
            : ::send(socket, run.copy.data() + run.copy.size() - run.bytes, wanted, 0);
    if (written < 0 && errno == EAGAIN) break;
    if (written <= 0) return fail_errno("deliver");
    total += written;
    run.bytes -= written;
    if (run.bytes == 0) runs_.pop_front();
  }
  return total;
}

void Spool::clear() {
  pipe_out_ = Fd();
  pipe_in_ = Fd();
  runs_.clear();
}

}  // namespace pageferry::link
