#include "vmm/libvirt/logbook.h"

#include <utility>

#include "os/random.h"
#include "os/wall_clock.h"

namespace pageferry::libvirt {

using vmm::Facts;

void Logbook::begin(std::string destination) {
  report_held_ending();
  if (is_with_qemu()) advance(Stage::kUnknown, "libvirt has begun another move");
  attempt_ = {.id = draw_random<uint64_t>(),
              .destination = std::move(destination),
              .started_unix_ms = unix_ms()};
}

void Logbook::leave_to_qemu(std::string_view why) {
  if (!attempt_) return;
  attempt_->is_qemus = true;
  attempt_->obstacle = why.substr(0, Facts::kMostTextBytes);
  advance(Stage::kCopying);
}

void Logbook::give_up(std::string_view why, bool was_cancelled) {
  if (attempt_ && !attempt_->has_ended())
    advance(was_cancelled ? Stage::kCancelled : Stage::kFailed, why);
}

// libvirt recovers a postcopy that has paused, so that has not ended.
void Logbook::handle_event(const std::string& name, const std::string& status) {
  if (name == "SHUTDOWN" || name == "RESUME") is_shut_down_ = name == "SHUTDOWN";
  if (name == "RESUME") report_held_ending();
  if (name == "RESUME" && is_in(Stage::kSent))
    advance(Stage::kFailed, "all of it was sent, but libvirt has run it here again");
  if (!is_with_qemu()) return;
  bool in_postcopy = is_in(Stage::kPostcopy);
  if (status == "postcopy-active") advance(Stage::kPostcopy);
  if (status == "completed") advance(in_postcopy ? Stage::kMoved : Stage::kSent);
  if (status != "failed" && status != "cancelled") return;
  if (in_postcopy) return advance(Stage::kUnknown, "its postcopy has broken off");
  const Stage ending = status == "failed" ? Stage::kFailed : Stage::kCancelled;
  if (is_shut_down_ && is_in(Stage::kCopying)) {
    held_ending_ = Ending{.stage = ending};
  } else {
    advance(ending);
  }
}

void Logbook::handle_error(std::string_view why) {
  if (held_ending_ && held_ending_->stage == Stage::kFailed) held_ending_->error = why;
  if (attempt_ && attempt_->stage == Stage::kFailed && attempt_->error.empty())
    advance(Stage::kFailed, why);
}

// After a success libvirt ends this QEMU instead, and after a failure it runs the domain first.
void Logbook::handle_end_of_job() {
  report_held_ending();
  if (is_in(Stage::kSent))
    advance(Stage::kUnknown, "all of it was sent, and libvirt has left this copy paused");
}

// The agent concludes by itself what any other exit means.
void Logbook::handle_exit() {
  if (is_shut_down_ && is_in(Stage::kSent)) advance(Stage::kMoved);
  if (is_shut_down_ && is_in(Stage::kCopying)) advance(Stage::kShutDown);
}

void Logbook::report_held_ending() {
  if (auto held = std::exchange(held_ending_, std::nullopt); held && is_in(Stage::kCopying))
    advance(held->stage, held->error);
}

void Logbook::advance(Stage stage, std::string_view error) {
  if (!attempt_) return;
  vmm::Attempt& attempt = *attempt_;
  // packaging/libvirt/hook reads both lines.
  if (stage == Stage::kSent || stage == Stage::kPostcopy) {
    domain_.log(fmt::format("QEMU's migration {:016x} of {} has sent the domain to {}", attempt.id,
                            attempt.started_unix_ms,
                            attempt.destination.empty() ? "?" : attempt.destination));
  } else if (stage == Stage::kFailed && attempt.stage == Stage::kSent) {
    domain_.log(fmt::format("QEMU's migration {:016x} has left the domain here", attempt.id));
  }
  attempt.stage = stage;
  attempt.error = error.substr(0, Facts::kMostTextBytes);
  if (attempt.has_ended() && attempt.ended_unix_ms == 0) attempt.ended_unix_ms = unix_ms();
  domain_.tell([&](Facts& facts) {
    std::vector<vmm::Attempt>& all = facts.attempts;
    if (!all.empty() && all.back().id == attempt.id) all.pop_back();
    if (all.size() == Facts::kMostAttempts) all.erase(all.begin());
    all.push_back(attempt);
  });
}

}  // namespace pageferry::libvirt
