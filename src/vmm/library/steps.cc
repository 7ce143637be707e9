#include "vmm/library/steps.h"

#include <memory>

#include "base/limits.h"
#include "base/traits.h"
#include "os/memfd.h"
#include "os/wait.h"

namespace pageferry::vmm {
namespace {

// Of the callback that this thread is in.
[[gnu::tls_model("initial-exec")]] thread_local StepTimes* named_steps = nullptr;

}  // namespace

extern "C" void pageferry_note_step(pageferry_step step, uint64_t from_ns, uint64_t until_ns) {
  if (named_steps == nullptr || std::max(from_ns, until_ns) > INT64_MAX) return;
  if (const auto spans = named_steps->all(); static_cast<size_t>(step) < spans.size())
    *spans[step] = {Instant(Duration(from_ns)), Instant(Duration(until_ns))};
}

Result<> Steps::check_not_forbidden(const char* name) const {
  if (forbidden_) return fail(Error::Kind::kRefused, "the VM was given up before its {}", name);
  return {};
}

Result<> Steps::run_unless_forbidden(const char* name, bool may_wait, auto callback) {
  ScopedLock lock(mutex_);
  PF_TRY(check_not_forbidden(name));
  may_be_waiting_ = may_wait;
  lock.unlock();
  StepTimes steps = times_ ? times_->steps : StepTimes();
  Instant began = now();
  named_steps = &steps;
  std::unique_ptr<StepTimes*, void (*)(StepTimes**)> naming(
      &named_steps, [](StepTimes** own) { *own = nullptr; });
  int status = callback();
  Instant ended = now();
  if (!times_) times_ = {.began = began, .stopped = began, .between = ended};
  times_->ended = ended;
  times_->steps = steps;
  lock.lock();
  may_be_waiting_ = false;
  if (status != 0) return fail("the VMM's {} failed with {}; see the VMM's log", name, status);
  return {};
}

bool Steps::forbid() {
  ScopedLock lock(mutex_);
  forbidden_ = true;
  fence_.give_up();
  return may_be_waiting_;
}

Result<int> Steps::pause(LedgerNotes& notes) {
  if (!saved_) saved_ = pause_and_save(notes);
  if (!*saved_) return std::unexpected(saved_->error());
  return (*saved_)->get();
}

Result<Fd> Steps::pause_and_save(LedgerNotes& notes) {
  PF_TRY(fence_.before_pause());
  running_ = false;  // Even a pause that fails may have stopped something.
  Result<> paused =
      run_unless_forbidden("pause", false, [&] { return callbacks_.pause(context_); });
  note_when_stopped(paused.has_value());
  PF_TRY(paused);
  pageferry_state state{.notes = &notes};
  Result<> saved =
      run_unless_forbidden("save", false, [&] { return callbacks_.save(context_, &state); });
  if (state.incomplete) {
    return fail("the VM's state exceeds {}, or the VMM's memory", format_size(kMaxStateBytes));
  }
  PF_TRY(saved);
  if (!state.is_marked) notes.keep_state(state.bytes);
  Result<> marked = fence_.after_save(state.bytes);
  if (!marked && marked.error().kind == Error::Kind::kRefused) notes.drop_state();
  PF_TRY(marked);
  notes.note_state_is_marked();
  return create_memfd("pageferry-state", state.bytes);
}

void Steps::ended(pageferry_ending ending) {
  if (ending != PAGEFERRY_DISCARDED) fence_.after_move();  // That one must not wait for storage.
  callbacks_.ended(context_, ending);
}

bool Steps::pause_if_overtaken() {
  if (!fence_.pause_if_overtaken()) return false;
  running_ = false;
  return true;
}

void Steps::note_when_stopped(bool has_paused) {
  if (stopped_at_ == nullptr || !times_) return;
  Instant stopped{Duration(stopped_at_(context_))};
  if (stopped > times_->began && stopped <= times_->between) times_->stopped = stopped;
  if (stopped <= times_->began && !has_paused) times_->stopped = times_->between;
}

Result<int> Steps::describe(bool allows_lending) {
  const char* told = describe_ != nullptr ? describe_(context_) : nullptr;
  std::string text = told != nullptr ? told : "";
  if (!allows_lending && text.size() + Traits::kNoLendingLine.size() <= Traits::kMaxBytes)
    text += Traits::kNoLendingLine;
  description_ = PF_TRY(create_memfd("pageferry-traits", std::as_bytes(std::span(text))));
  return description_.get();
}

Result<> Steps::load(const Fd& state) {
  if (!loaded_) loaded_ = read_and_load(state);
  return *loaded_;
}

Result<> Steps::read_and_load(const Fd& state) {
  const uint64_t size = PF_TRY(memfd_size(state));
  if (size > kMaxStateBytes)
    return fail(Error::Kind::kInvalid, "a VM's state is at most {}", format_size(kMaxStateBytes));
  const MemfdView view = PF_TRY(MemfdView::map(state, size));
  const std::span bytes = view.bytes();
  Result<> passed;
  PF_TRY(run_unless_forbidden("load", true, [&] {
    passed = fence_.before_load(bytes);
    if (ScopedLock lock(mutex_); passed) passed = check_not_forbidden("load");  // That may be slow.
    return passed ? callbacks_.load(context_, bytes.data(), bytes.size()) : 0;
  }));
  return passed;
}

Result<> Steps::resume(const std::function<void()>& before_callback) {
  // However this ends, the VMM's user may start the VM from now on.
  saved_.reset();
  if (running_) return {};
  if (incoming_ && !(loaded_ && *loaded_)) {
    return fail(Error::Kind::kRefused, "the VMM has not loaded a VM, so it has none to resume");
  }
  Result<> passed;
  PF_TRY(run_unless_forbidden("resume", true, [&] {  // Storage can hang just as memory can.
    passed = pass_fence(before_callback);
    return passed ? fence_.resume() : 0;
  }));
  PF_TRY(passed);
  running_ = true;
  return {};
}

// The VM may be given up while this waits for the storage.
Result<> Steps::pass_fence(const std::function<void()>& before_callback) {
  PF_TRY(fence_.take());
  before_callback();
  ScopedLock lock(mutex_);
  return check_not_forbidden("resume");
}

}  // namespace pageferry::vmm
