#include "guest/machine.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/check.h"
#include "guest/report.h"

namespace pageferry::guest {
namespace {

// Two machines' wall clocks may be hours apart. The vCPUs would make up for all of that time, and
// each report would replay it.
constexpr Duration kLongestJourney = 10s;

}  // namespace

Machine::Machine(Workload workload, Memory memory, Truth truth, FaultTimer::PageIsHere page_is_here)
    : board_(std::move(workload), std::move(memory), std::move(truth), std::move(page_is_here)) {
  for (const Group& group : board_.workload.groups) {
    Pattern& pattern = patterns_.emplace_back(board_.workload, patterns_.size());
    for (size_t member = 0; member < group.vcpus; ++member) {
      vcpus_.emplace_back(board_, group, pattern, vcpus_.size(), member);
    }
  }
}

void Machine::boot() {
  std::lock_guard lock(mutex_);
  board_.truth.clear_figures();
  board_.checker.fill();
  board_.fault_timer.assume_all_mapped();
  board_.timeline().boot(board_.clock());
  stage_ = Stage::kRunning;
  board_.gate.open();
}

void Machine::power_off() {
  std::lock_guard lock(mutex_);
  board_.gate.shut();
}

Result<> Machine::while_running(const std::function<void()>& act) {
  std::lock_guard lock(mutex_);
  PF_TRY(require_running());
  act();
  return {};
}

Result<> Machine::require_running() const {
  if (stage_ == Stage::kRunning) return {};
  return fail(Error::Kind::kRefused, "this guest is not running the VM; ask the one that is");
}

Result<> Machine::start_migration() {
  std::lock_guard lock(mutex_);
  PF_TRY(require_running());
  begin_precopy(board_.clock());
  return {};
}

void Machine::begin_precopy(Instant time) {
  Timeline& timeline = board_.timeline();
  if (timeline.phase() != kBefore) {
    timeline.rewind();
    for (Tally& tally : board_.truth.tallies()) {
      for (Phase phase : {kPrecopy, kPostcopy, kAfter}) tally.slots[timeline.slot(phase)].clear();
      tally.late_ops = 0;
    }
    for (Vcpu& vcpu : vcpus_) vcpu.forget_faults();
  }
  timeline.enter(kPrecopy, time);
}

void Machine::pause() {
  std::lock_guard lock(mutex_);
  if (stage_ != Stage::kRunning) return;
  if (board_.timeline().phase() != kPrecopy) begin_precopy(board_.clock());
  Instant time = board_.clock();
  board_.gate.close();
  board_.timeline().note_pause(time);
  board_.dirty_log.note_pause();
  stage_ = Stage::kPaused;
}

// Guests that differ in any of these would blame the mover for each other's data.
uint64_t Machine::identity() const {
  const Workload& workload = board_.workload;
  uint64_t identity = workload.seed;
  for (uint64_t part : {workload.memory_bytes(), workload.unit_bytes(), vcpus_.size(),
                        patterns_.size(), uint64_t{board_.truth.shared()}}) {
    identity = derive(identity, part);
  }
  return identity;
}

Fields Machine::fields(SavedHeader& header, std::span<uint64_t> pages_taken) {
  Fields fields = {as_field(header), std::as_writable_bytes(pages_taken)};
  for (Vcpu& vcpu : vcpus_) fields.push_back(as_field(vcpu.state()));
  if (!board_.truth.shared()) fields.push_back(board_.truth.bytes());
  return fields;
}

std::vector<std::byte> Machine::save(size_t min_bytes) {
  std::lock_guard lock(mutex_);
  PF_CHECK(stage_ == Stage::kPaused);
  SavedHeader header{identity(), runs_, board_.clock(), std::chrono::system_clock::now()};
  std::vector<uint64_t> pages_taken;
  for (const Pattern& pattern : patterns_) pages_taken.push_back(pattern.pages_taken());
  return pack_state(fields(header, pages_taken), min_bytes);
}

Result<> Machine::load(std::span<const std::byte> state) {
  std::lock_guard lock(mutex_);
  board_.fault_timer.expect_lending(board_.workload.lend_pages);
  PF_CHECK(stage_ == Stage::kEmpty || stage_ == Stage::kLoaded);
  SavedHeader header{};
  std::vector<uint64_t> pages_taken(patterns_.size());
  PF_TRY(unpack_state(state, fields(header, pages_taken)));
  if (header.identity != identity()) {
    return fail("the saved state is another VM's; give both guests the same --vm, --seed, --truth");
  }
  for (size_t i = 0; i < patterns_.size(); ++i) patterns_[i].set_pages_taken(pages_taken[i]);
  runs_ = header.runs;
  if (!board_.truth.shared()) {
    Duration journey = std::chrono::system_clock::now() - header.wall_clock;
    board_.clock_offset = header.clock + std::clamp(journey, 0ns, kLongestJourney) - now();
  }
  stage_ = Stage::kLoaded;
  return {};
}

// It holds no lock, because it may wait for memory for ever.
void Machine::read_while_loading(size_t count) {
  Ledger& ledger = board_.truth.ledger();
  uint64_t unit_bytes = board_.workload.unit_bytes();
  uint64_t units = board_.memory.bytes() / unit_bytes;
  for (size_t i = 0; i < count; ++i) {
    bool good = board_.checker.read(units * i / count * unit_bytes, unit_bytes);
    // If the source has taken the VM back, the truth has rightly moved on.
    if (!good && ledger.runs == runs_) ++ledger.bad_reads;
  }
}

void Machine::resume() {
  std::lock_guard lock(mutex_);
  PF_CHECK(stage_ != Stage::kEmpty);
  if (stage_ == Stage::kRunning) return;
  Ledger& ledger = board_.truth.ledger();
  if (ledger.runs++ != runs_++) ++ledger.double_runs;
  Instant time = board_.clock();
  ledger.timeline.note_resume(time);
  if (stage_ == Stage::kLoaded) {
    ledger.timeline.note_switchover(time);
    ledger.timeline.enter(kPostcopy, time);
  }
  stage_ = Stage::kRunning;
  if (halted_at_ == kNever) board_.gate.open();
}

void Machine::end_migration() {
  std::lock_guard lock(mutex_);
  board_.fault_timer.expect_lending(false);
  if (stage_ == Stage::kRunning) board_.timeline().enter(kAfter, board_.clock());
}

nlohmann::json Machine::report_locked() {
  nlohmann::json report = make_report(board_, vcpus_, std::min(board_.clock(), halted_at_));
  report["running"] = stage_ == Stage::kRunning;
  return report;
}

nlohmann::json Machine::report() {
  std::lock_guard lock(mutex_);
  return report_locked();
}

Result<nlohmann::json> Machine::verify(bool run_on) {
  std::lock_guard lock(mutex_);
  PF_TRY(require_running());
  board_.gate.close();
  halted_at_ = std::min(board_.clock(), halted_at_);
  nlohmann::json report = report_locked();
  uint64_t bad_units = board_.checker.verify();
  report["bad_units"] = bad_units;
  report["identical"] = bad_units == 0;
  if (run_on) {
    halted_at_ = kNever;
    board_.gate.open();
  }
  return report;
}

Result<> Machine::plant(Damage damage, uint64_t offset, uint64_t bytes) {
  std::lock_guard lock(mutex_);
  PF_TRY(require_running());
  uint64_t unit_bytes = board_.workload.unit_bytes();
  uint64_t end = board_.memory.bytes();
  if (offset % unit_bytes != 0 || bytes % unit_bytes != 0 || offset > end || bytes > end - offset) {
    return fail(Error::Kind::kInvalid, "offset and bytes must be multiples of {}, within memory",
                unit_bytes);
  }
  board_.fault_timer.touch(offset, bytes);
  board_.checker.plant(damage, offset, bytes);
  board_.dirty_log.note_write(offset, bytes);
  return {};
}

Result<uint64_t> Machine::running_page_at(uint64_t offset) const {
  PF_TRY(require_running());
  if (offset < board_.memory.bytes()) {
    const Memory::Region& region = board_.memory.region_at(offset);
    if ((offset - region.offset) % region.page_bytes == 0) return region.page_bytes;
  }
  return fail(Error::Kind::kInvalid, "no page begins at offset {}", offset);
}

Result<uint64_t> Machine::running_block_at(uint64_t offset) const {
  PF_TRY(require_running());
  if (offset % DirtyLog::kBlockBytes == 0 && offset < board_.memory.bytes())
    return DirtyLog::kBlockBytes;
  return fail(Error::Kind::kInvalid, "no block begins at offset {}", offset);
}

Result<> Machine::punch(uint64_t offset, bool then_read) {
  std::lock_guard lock(mutex_);
  uint64_t bytes = PF_TRY(running_page_at(offset));
  if (::madvise(board_.memory.for_writing(offset), bytes, MADV_REMOVE) != 0) {
    return fail_errno("punching a hole");
  }
  board_.checker.expect_zeros(offset, bytes);
  board_.dirty_log.note_write(offset, bytes);
  if (then_read && !board_.checker.read(offset, bytes)) ++board_.truth.ledger().bad_reads;
  return {};
}

Result<> Machine::refill(uint64_t offset, bool one_block) {
  std::lock_guard lock(mutex_);
  uint64_t bytes = PF_TRY(one_block ? running_block_at(offset) : running_page_at(offset));
  if (!board_.checker.rewrite(offset, bytes)) ++board_.truth.ledger().bad_reads;
  board_.dirty_log.note_write(offset, bytes);
  return {};
}

Result<> Machine::write_unlogged(uint64_t offset, Admission admission) {
  std::lock_guard lock(mutex_);
  PF_TRY(running_block_at(offset));
  if (!board_.dirty_log.is_on()) return fail(Error::Kind::kRefused, "the dirty log is off");
  if (!board_.checker.rewrite(offset, DirtyLog::kBlockBytes)) ++board_.truth.ledger().bad_reads;
  board_.dirty_log.note_miss(admission);
  return {};
}

}  // namespace pageferry::guest
