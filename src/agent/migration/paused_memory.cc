#include "agent/migration/paused_memory.h"

#include <sys/stat.h>

#include <algorithm>

#include "agent/migration/probes.h"
#include "daemon/log.h"
#include "os/thread.h"

namespace pageferry {
namespace {

constexpr uint64_t kProbesAtOnce = 1024;

bool has_a_name(const GuestMemory& memory) {
  return std::ranges::any_of(memory.files(), [](const RegionFile& file) {
    struct stat status{};
    return ::fstat(file.fd.get(), &status) != 0 || status.st_nlink > 0;
  });
}

bool has_left(const VmmSession& vm) { return !vm.alive() || vm.has_exited(); }

void raise(std::atomic<bool>& flag) {
  flag = true;
  flag.notify_all();
}

}  // namespace

PausedMemory::PausedMemory(const LedgerFile& file, const VmmSession& vm) : file_(file), vm_(vm) {
  const Stage stage = file.ledger().stage();
  if (has_ended(stage) || !has_a_name(vm.memory())) return;
  probes_.resize(file.layout().chunk_limit().value);
  *may_read_ = stage >= Stage::kPaused;
  if (!*may_read_ || !load()) reading_ = std::jthread(std::bind_front(&PausedMemory::read, this));
}

bool PausedMemory::is_exposed(const VmmSession& vm) {
  return has_left(vm) && has_a_name(vm.memory());
}

driver::LeavingVm::Saved PausedMemory::read_after(driver::LeavingVm::Saved saved) {
  return [saved = std::move(saved), may_read = may_read_](Result<std::vector<std::byte>> state) {
    const bool is_paused = state.has_value();
    saved(std::move(state));
    if (is_paused) raise(*may_read);
  };
}

Result<> PausedMemory::load() {
  const Shelf shelf = PF_TRY(file_.shelf_for(LedgerFile::Note::kPausedMemory));
  const std::optional kept = PF_TRY(shelf.kept());
  const std::span into = std::as_writable_bytes(std::span(probes_));
  if (!kept || kept->size() != into.size()) return fail("no probes were kept");
  std::ranges::copy(*kept, into.begin());
  probed_ = probes_.size();
  return {};
}

Result<> PausedMemory::keep() const {
  const Shelf shelf = PF_TRY(file_.shelf_for(LedgerFile::Note::kPausedMemory));
  return shelf.keep(std::as_bytes(std::span(probes_)));
}

void PausedMemory::read(const std::stop_token& stop) {
  make_punctual("paused-probes", Precedence::kOrdinary);
  const std::stop_callback waking(stop, [this] { raise(*may_read_); });
  may_read_->wait(false);
  for (uint64_t first = 0; first < probes_.size(); first = probed_) {
    if (stop.stop_requested()) return;
    const uint64_t count = std::min(kProbesAtOnce, probes_.size() - first);
    read_probes(vm_.memory(), file_.layout(), {first}, std::span(probes_).subspan(first, count));
    probed_ = first + count;
  }
  if (Result<> kept = keep(); !kept)
    return log::warn("cannot keep the probes",
                     {{"vm", vm_.name()}, {"error", kept.error().message}});
  log::info("kept the probes of the paused VM", {{"vm", vm_.name()}});
}

bool PausedMemory::has_to_check() const { return probed_ > 0 && has_left(vm_); }

// A probe that cannot be read is zero too, and proves no change.
bool PausedMemory::has_changed(ChunkIndex chunk) const {
  Probe found = 0;
  read_probes(vm_.memory(), file_.layout(), chunk, {&found, 1});
  if (found == probes_[chunk.value]) return false;
  const auto [region, offset, bytes] = file_.layout().extent(ChunkRange{chunk, chunk + 1});
  std::vector<std::byte> copy(bytes);
  return found != 0 || vm_.memory().peek(region, offset, copy);
}

// A long write may begin or end in a chunk without reaching its probe, so both neighbours count.
Result<> PausedMemory::check(const Batch& batch) const {
  if (!has_to_check()) return {};
  for (const Piece& piece : batch) {
    const uint64_t limit = std::min(piece.chunk.value + 2, probed_.load());
    for (uint64_t chunk = std::max<uint64_t>(piece.chunk.value, 1) - 1; chunk < limit; ++chunk) {
      if (!has_changed({chunk})) continue;
      log::error("the VM's memory was written after its VMM had exited", {{"vm", vm_.name()}});
      return fail(Error::Kind::kInvalid, "the VM's memory was written after its VMM had exited");
    }
  }
  return {};
}

uint64_t PausedMemory::first_emptied(Extent chunks) const {
  const uint64_t beyond = chunks.offset + chunks.bytes;
  if (chunks.bytes == 0 || !has_to_check()) return beyond;
  uint64_t chunk = chunks.offset / kChunkBytes;
  for (const RegionShape& earlier : file_.layout().shapes().first(chunks.region))
    chunk += divide_up(earlier.bytes, kChunkBytes);
  for (uint64_t at = chunks.offset; at < beyond && chunk < probed_; at += kChunkBytes) {
    if (probes_[chunk++] != 0) return at;
  }
  return beyond;
}

}  // namespace pageferry
