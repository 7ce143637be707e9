#include "agent/migration/trusted_blocks.h"

#include <cstring>

namespace pageferry {
namespace {

using Note = LedgerFile::Note;

// Each note is this, and then a mask for each chunk.
struct Head {
  uint64_t attempt = 0;
  uint64_t epoch = 0;  // Of the driver that paused the VM.
};

struct Blocks {
  Head head() const { return read<Head>(0); }
  BlockMask operator[](ChunkIndex chunk) const {
    return read<BlockMask>(sizeof(Head) + chunk.value * sizeof(BlockMask));
  }

  template <typename Value>
  Value read(uint64_t offset) const {
    Value value;
    std::memcpy(&value, bytes.data() + offset, sizeof value);
    return value;
  }

  std::vector<std::byte> bytes;
};

Result<> write(const LedgerFile& file, Note note, const Record& record, const auto& blocks) {
  const Shelf shelf = PF_TRY(file.shelf_for(note));
  std::vector<uint64_t> words{record.attempt.value, record.epoch.value};
  words.reserve(words.size() + file.layout().chunk_limit().value);
  for (ChunkIndex chunk; chunk < file.layout().chunk_limit(); ++chunk)
    words.push_back(blocks[chunk]);
  return shelf.keep(std::as_bytes(std::span(words)));
}

Result<Blocks> read(const LedgerFile& file, Note note) {
  const Shelf shelf = PF_TRY(file.shelf_for(note));
  std::optional bytes = PF_TRY(shelf.kept());
  if (!bytes ||
      bytes->size() != sizeof(Head) + file.layout().chunk_limit().value * sizeof(BlockMask))
    return fail("no blocks were kept");
  return Blocks{*std::move(bytes)};
}

}  // namespace

// Without that note, a changed block only makes the audit incomplete.
TrustedBlocks::TrustedBlocks(const LedgerFile& file) : file_(file) {
  if (first_record_.stage >= Stage::kPaused && !file.is_spent()) std::ignore = keep_settled();
}

Result<> TrustedBlocks::keep(const CleanBlocks& trusted, const Record& record) const {
  return write(file_, Note::kTrusted, record, trusted);
}

// Each driver raises the epoch, also one of an agent that knows nothing of these notes.
Result<> TrustedBlocks::keep_settled() const {
  const Shelf shelf = PF_TRY(file_.shelf_for(Note::kTrusted));
  const std::optional bytes = PF_TRY(shelf.read(sizeof(Head)));
  if (!bytes || Blocks{*bytes}.head().epoch != first_record_.epoch.value) return {};
  // The last acknowledgements may never have come.
  if (first_record_.stage == Stage::kCompleted)
    return write(file_, Note::kSettled, first_record_, PF_TRY(read(file_, Note::kTrusted)));
  return write(file_, Note::kSettled, first_record_, file_.ledger().settled());
}

AuditResult TrustedBlocks::audit_inherited(
    AttemptId completed, const std::function<AuditResult(const BlocksOf&)>& check) const {
  if (first_record_.verify != 0 || first_record_.fixed_passes == 0) return {};
  const Result<Blocks> trusted = read(file_, Note::kTrusted);
  if (!trusted) return {.is_complete = false};
  // Another attempt has been sent every block after the pause.
  const AttemptId first{trusted->head().attempt};
  if (completed != AttemptId{} && completed != first) return {};

  // An attempt that was left and has completed since has no id here. It may be any that was left.
  const bool is_first = completed == first || file_.ledger().marks().failed_attempt == first;
  const Result<Blocks> settled =
      is_first ? read(file_, Note::kSettled) : fail("another attempt may have completed");
  auto unread = [&](ChunkIndex chunk) {
    return settled ? (*trusted)[chunk] & (*settled)[chunk] : 0;
  };
  AuditResult found = check(unread);
  // The destination may have settled these too, and kept its stale copy when they came again.
  auto unheard = [&](ChunkIndex chunk) { return (*trusted)[chunk] & ~unread(chunk); };
  found.is_complete = found.is_complete && check(unheard).verdict() == Audit::kClean;
  return found;
}

}  // namespace pageferry
