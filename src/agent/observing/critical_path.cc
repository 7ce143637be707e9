#include "agent/observing/critical_path.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <vector>

namespace pageferry {
namespace {

using v1::Step;
using Kind = Step::Kind;

// Nine years. A peer may say anything, and sums of a few such times still fit.
constexpr uint64_t kLatest = uint64_t{1} << 58;

int64_t bounded(uint64_t ns) { return static_cast<int64_t>(std::min(ns, kLatest)); }

struct Span {
  Kind kind = Step::KIND_UNEXPLAINED;
  int64_t from = 0;
  int64_t until = 0;
  bool finished = true;
  int64_t faults = 0;
};

// One host's steps.
class Half {
 public:
  Half() = default;
  explicit Half(const google::protobuf::RepeatedPtrField<Step>& steps) {
    for (const Step& step : steps) {
      if (!Step::Kind_IsValid(step.kind())) continue;
      spans_[step.kind()] = {step.kind(), bounded(step.from_ns()),
                             bounded(std::max(step.from_ns(), step.until_ns())), !step.unfinished(),
                             bounded(step.faults_ns())};
    }
  }

  const Span* find(Kind kind) const { return spans_.contains(kind) ? &spans_.at(kind) : nullptr; }
  const Span* finished(Kind kind) const {
    const Span* span = find(kind);
    return span != nullptr && span->finished ? span : nullptr;
  }
  void shift(int64_t by) {
    for (auto& [kind, span] : spans_) {
      span.from += by;
      span.until += by;
    }
  }
  void append_to(std::vector<Span>& list, std::initializer_list<Kind> kinds) const {
    for (Kind kind : kinds) {
      if (const Span* span = find(kind)) list.push_back(*span);
    }
  }
  void append_all_to(std::vector<Span>& list) const {
    for (const auto& [kind, span] : spans_) list.push_back(span);
  }

 private:
  std::map<Kind, Span> spans_;
};

// What to add to the destination's times, found as NTP does. No message arrives before it was sent,
// so each one bounds that from one side. Nothing if the halves have no message in common.
std::optional<int64_t> offset_between(const Half& source, const Half& destination) {
  const Span* sending = source.find(Step::KIND_SENDING_AND_LOADING);
  const Span* load = destination.find(Step::KIND_LOAD_COMMAND);
  const Span* handover = source.find(Step::KIND_HANDOVER);
  const Span* resume = destination.find(Step::KIND_RESUME_COMMAND);
  std::set<int64_t> at_least, at_most;
  if (sending != nullptr && load != nullptr) {
    at_least.insert(sending->from - load->from);
    if (sending->finished && load->finished) at_most.insert(sending->until - load->until);
  }
  if (handover != nullptr && resume != nullptr) {
    at_least.insert(handover->from - resume->from);
    if (handover->finished) at_most.insert(handover->until - resume->from);
  }
  if (at_least.empty()) return {};
  return at_most.empty() ? *at_least.rbegin() : (*at_least.rbegin() + *at_most.begin()) / 2;
}

// The state's way, from the source's agent into the destination's VMM and the word of that back.
void append_state(const Half& source, const Half& destination, std::vector<Span>& list) {
  const Span* load = destination.find(Step::KIND_LOAD_COMMAND);
  const Span* sending = source.find(Step::KIND_SENDING_AND_LOADING);
  if (load == nullptr) return source.append_to(list, {Step::KIND_SENDING_AND_LOADING});

  // Only their sum is known, so faults are shown at the end.
  const Span* callback = destination.find(Step::KIND_VMM_LOAD);
  const Span& host = callback != nullptr ? *callback : *load;
  list.push_back(
      {Step::KIND_LOAD_FAULTS, std::max(host.from, host.until - load->faults), host.until});
  destination.append_to(list, {Step::KIND_DESTINATION_DISK_CHECK, Step::KIND_VMM_LOAD,
                               Step::KIND_LOAD_QUEUED, Step::KIND_LOAD_COMMAND});
  if (sending == nullptr) return;
  list.push_back({Step::KIND_SENDING_STATE, sending->from, load->from});
  if (load->finished) list.push_back({Step::KIND_HANDOVER, load->until, sending->until});
}

// Each moment belongs to the first of these that covers it.
//
// Once the state is saved, two things go on side by side: it is sent and loaded, and memory is
// scanned and sent. Only the one that ended later made the blackout longer.
std::vector<Span> by_precedence(const Half& source, const Half& destination) {
  std::vector<Span> list;
  source.append_to(
      list, {Step::KIND_SOURCE_MANAGER, Step::KIND_SOURCE_DISK_CHECK, Step::KIND_FENCE_MARK});
  source.append_to(
      list, {Step::KIND_VMM_PREPARE, Step::KIND_VMM_PAUSE, Step::KIND_VMM_SAVE,
             Step::KIND_PAUSE_QUEUED, Step::KIND_PAUSE_COMMAND, Step::KIND_EARLIER_ATTEMPTS});
  destination.append_to(list, {Step::KIND_VMM_RESUME, Step::KIND_RESUME_QUEUED,
                               Step::KIND_RESUME_COMMAND, Step::KIND_TAKING_DISKS});
  source.append_to(list, {Step::KIND_HANDOVER, Step::KIND_MANAGER});

  bool waited_for_memory = source.find(Step::KIND_TELLING_CLEAN) != nullptr ||
                           source.find(Step::KIND_REST_OF_MEMORY) != nullptr;
  if (!waited_for_memory) append_state(source, destination, list);
  // These count either way, since the state of a VM with pages of 1 GiB leaves only after the scan.
  source.append_to(list, {Step::KIND_VMM_COLLECT, Step::KIND_LAST_SCAN, Step::KIND_TELLING_CLEAN,
                          Step::KIND_REST_OF_MEMORY});

  const Span* load = destination.finished(Step::KIND_LOAD_COMMAND);
  const Span* resume = destination.find(Step::KIND_RESUME_COMMAND);
  if (load != nullptr && resume != nullptr && source.find(Step::KIND_HANDOVER) == nullptr)
    list.push_back({Step::KIND_WAITING_FOR_SOURCE, load->until, resume->from});
  return list;
}

Step make_step(const Span& span, int64_t origin) {
  Step step;
  step.set_kind(span.kind);
  step.set_from_ns(std::max<int64_t>(span.from - origin, 0));
  step.set_until_ns(std::max<int64_t>(span.until - origin, 0));
  step.set_faults_ns(span.faults);
  step.set_unfinished(!span.finished);
  return step;
}

void divide(const std::vector<Span>& spans, int64_t from, int64_t until, v1::CriticalPath& path) {
  std::set<int64_t> edges{until};
  for (const Span& span : spans) {
    edges.insert({std::clamp(span.from, from, until), std::clamp(span.until, from, until)});
  }
  edges.erase(from);
  for (int64_t time = from; int64_t edge : edges) {
    auto covers = [&](const Span& span) { return span.from <= time && time < span.until; };
    auto first = std::ranges::find_if(spans, covers);
    Kind kind = first == spans.end() ? Step::KIND_UNEXPLAINED : first->kind;
    if (path.steps().empty() || path.steps().rbegin()->kind() != kind)
      *path.add_steps() = make_step({kind, time}, from);
    path.mutable_steps()->rbegin()->set_until_ns(edge - from);
    time = edge;
  }
}

// The step at whose end the VM ran again, as far as that is known.
const Span* last_step(const Half& source, const Half& destination) {
  if (const Span* callback = destination.find(Step::KIND_VMM_RESUME)) return callback;
  if (const Span* resume = destination.find(Step::KIND_RESUME_COMMAND)) return resume;
  return source.find(Step::KIND_HANDOVER);
}

}  // namespace

v1::CriticalPath critical_path(const v1::Facts& facts) {
  Half source(facts.source().steps()), destination(facts.destination().steps());
  // A peer's half may be older than ours. One that is too old to be joined to ours is left out.
  if (source.finished(Step::KIND_SENDING_AND_LOADING) != nullptr &&
      destination.finished(Step::KIND_LOAD_COMMAND) == nullptr &&
      destination.find(Step::KIND_RESUME_COMMAND) == nullptr)
    destination = {};
  std::optional<int64_t> offset = offset_between(source, destination);
  if (!offset && destination.find(Step::KIND_LOAD_COMMAND) != nullptr) source = {};
  if (!offset && source.find(Step::KIND_PAUSE_COMMAND) != nullptr) destination = {};
  destination.shift(offset.value_or(0));

  v1::CriticalPath path;
  const Span* pause = source.find(Step::KIND_PAUSE_COMMAND);
  const Span* first = pause != nullptr ? pause : destination.find(Step::KIND_LOAD_COMMAND);
  if (first == nullptr) return path;
  path.set_has_source(pause != nullptr);
  path.set_has_destination(offset || pause == nullptr);
  if (offset) path.set_destination_offset_ns(*offset);

  std::vector<Span> recorded;
  source.append_all_to(recorded);
  destination.append_all_to(recorded);
  std::ranges::stable_sort(recorded, {}, &Span::from);
  for (const Span& span : recorded) *path.add_recorded() = make_step(span, first->from);

  const Span* last = last_step(source, destination);
  path.set_complete(last != nullptr && last->finished);
  int64_t until =
      last != nullptr ? last->until : std::ranges::max(recorded, {}, &Span::until).until;
  until = std::max(until, first->from);
  path.set_from_ns(std::max<int64_t>(first->from, 0));
  path.set_length_ns(until - first->from);
  divide(by_precedence(source, destination), first->from, until, path);
  return path;
}

}  // namespace pageferry
