#include "agent/observing/steps.h"

#include <algorithm>

#include "agent/observing/timeline.h"

namespace pageferry {
namespace {

// The core knows no protobuf, but numbers its enums alike. These are the ends of each run.
static_assert(int{std::to_underlying(Decision::kLinkHalfDown)} ==
              v1::Pass::DECISION_LINK_HALF_DOWN);
static_assert(int{std::to_underlying(Decision::kFitsDowntime)} == v1::Pass::Decision_MAX);
static_assert(int{std::to_underlying(BlackoutStep::kLastScan)} == v1::Step::KIND_LAST_SCAN);
static_assert(int{std::to_underlying(BlackoutStep::kVmmResume)} == v1::Step::KIND_VMM_RESUME);
static_assert(BlackoutSteps::kLimit - 1 == v1::Step::KIND_TAKING_DISKS);
static_assert(int{std::to_underlying(BlackoutStep::kSendingAndLoading)} ==
              v1::Step::KIND_SENDING_AND_LOADING);

v1::Pass::Tracking to_proto(Tracking tracking) {
  if (tracking == Tracking::kLog) return v1::Pass::TRACKING_DIRTY_LOG;
  return tracking == Tracking::kPages ? v1::Pass::TRACKING_PAGES : v1::Pass::TRACKING_COMPARING;
}

bool is_of_one_attempt(v1::Step::Kind kind) {
  return kind > v1::Step::KIND_VMM_COLLECT && kind != v1::Step::KIND_VMM_PREPARE &&
         (kind < v1::Step::KIND_EARLIER_ATTEMPTS || kind > v1::Step::KIND_FENCE_MARK);
}

}  // namespace

PassList list_passes(const Observation& seen, const PassList& earlier) {
  std::span entries = seen.passes.entries();
  int room = static_cast<int>(PassLog::kKept - entries.size());
  PassList passes(earlier.begin(), earlier.begin() + std::min(earlier.size(), room));
  for (const PassLog::Entry& entry : entries) {
    v1::Pass& pass = *passes.Add();
    pass.set_number(entry.number);
    pass.set_count(entry.count);
    pass.set_from_ns(to_ns(entry.began - seen.summary.record.started));
    pass.set_length_ns(to_ns(entry.length));
    pass.set_sent_bytes(entry.sent_bytes);
    pass.set_compared_bytes(entry.compared_bytes);
    pass.set_hot_bytes(entry.hot_bytes);
    pass.set_aside_bytes(entry.aside_bytes);
    pass.set_tracking(to_proto(entry.tracking));
    pass.set_decision(static_cast<v1::Pass::Decision>(entry.decision));
    pass.set_cut_short(entry.cut_short);
    pass.set_half_down_ns(to_ns(entry.half_down));
  }
  return passes;
}

StepList list_steps(const Observation& seen, const StepList& earlier) {
  auto since_start = [&](Instant time) { return to_ns(time - seen.summary.record.started); };
  const BlackoutSteps::Span& retry = seen.steps[BlackoutStep::kEarlierAttempts];
  Instant chosen = retry.from == kNever ? seen.summary.record.started : retry.until;
  StepList steps;
  for (const v1::Step& step : earlier) {
    bool is_outdated = is_of_one_attempt(step.kind())
                           ? chosen == kNever || step.from_ns() < since_start(chosen)
                           : step.kind() == v1::Step::KIND_EARLIER_ATTEMPTS;
    if (!is_outdated) *steps.Add() = step;
  }
  for (uint8_t number = 0; number < BlackoutSteps::kLimit; ++number) {
    auto [from, until] = seen.steps[BlackoutStep{number}];
    auto kind = static_cast<v1::Step::Kind>(number);
    if (retry.from != kNever && is_of_one_attempt(kind)) from = std::max(from, chosen);
    if (from == kNever || until < from) continue;
    auto known = std::ranges::find(steps, kind, &v1::Step::kind);
    bool is_new = known == steps.end();
    v1::Step& step = is_new ? *steps.Add() : *known;
    if (!is_new && !step.unfinished()) continue;
    if (is_new) step.set_from_ns(since_start(from));
    step.set_kind(kind);
    step.set_until_ns(std::max(step.until_ns(), since_start(std::min(until, seen.time))));
    step.set_unfinished(until == kNever);
    if (kind == v1::Step::KIND_LOAD_COMMAND) step.set_faults_ns(to_ns(seen.load_faults));
  }
  return steps;
}

}  // namespace pageferry
