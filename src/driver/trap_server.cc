#include "driver/trap_server.h"

namespace pageferry::driver {
namespace {

// A host that is short of memory may decline a call of the userfaultfd for long.
constexpr Duration kRestAfterFailedPlacing = 1ms;

}  // namespace

TrapServer::TrapServer(const ReceiveContext& context)
    : context_(context),
      runtime_(context.environment.runtime()),
      reader_(context.vm->read_faults()),
      event_(reader_->beside(context.core.event(kAskingLane))) {
  awaited_.reserve(kMaxRequests);
  sealed_.reserve(kMaxRequests);
}

Result<> TrapServer::serve(Connection* connection) {
  std::optional<std::span<const Fault>> faults = reader_->take();
  is_needed_ = faults.has_value();
  if (!faults || faults->empty()) return {};

  awaited_.clear();
  sealed_.clear();
  Result<> asked;
  for (std::span left = *faults; !left.empty();) {
    std::span some = left.first(std::min(left.size(), kRequestsPerTurn));
    left = left.subspan(some.size());
    if (Result<> sent = hand_in(some, asked ? connection : nullptr); !sent) asked = sent;
  }
  place_sealed();
  tell_grantor();
  return asked;
}

// The traps and their requests share one turn at the lock, and one write.
Result<> TrapServer::hand_in(std::span<const Fault> faults, Connection* connection) {
  const Layout& layout = context_.layout;
  const size_t known = awaited_.size();
  Requests requests;
  {
    auto core = context_.core.lock(kAskingLane);
    Instant now = runtime_.now();
    for (Fault fault : faults) {
      PageIndex page = layout.page_at(fault.region, fault.offset);
      size_t before = core->waiting_pages();
      if (core->handle_fault(page, now, fault.thread)) sealed_.push_back(page);
      if (core->waiting_pages() != before) awaited_.push_back(page);
    }
    if (connection == nullptr) {
      core->handle_lane_stuck(kAskingLane);
    } else {
      while (!requests.full()) {
        std::optional<wire::Request> request = core->poll_request(kAskingLane, now);
        if (!request) break;
        requests.push_back(*request);
      }
    }
  }
  for (PageIndex page : std::span(awaited_).subspan(known)) {
    context_.core.tracer().note(
        {}, TraceEvent{.activity = Activity::kTrapped}.with(layout.footprint(page).chunks));
  }
  if (requests.empty()) return {};
  for (const wire::Request& request : requests)
    PF_TRY(context_.send(*connection, kAskingLane, request));
  PF_TRY(connection->flush());
  return {};
}

void TrapServer::tell_grantor() const {
  if (awaited_.empty()) return;
  context_.host.with_grantor_if_shared([&](Grantor& grantor) {
    Instant now = runtime_.now();
    for (PageIndex page : awaited_)
      grantor.handle_fault(context_.attempt, context_.layout.footprint(page).bytes(), now);
  });
}

void TrapServer::place_sealed() const {
  bool has_failed = false;
  for (PageIndex page : sealed_) {
    PageRange pages{page, page + 1};
    Extent extent = context_.layout.extent(pages);
    bool is_small = extent.bytes == kBlockBytes;
    if (is_small) context_.vm->fill_hole(extent);
    if (context_.place(std::array{pages}, Wake::kWaiters, kAskingLane)) continue;
    // The vCPU faults again. A huge page is a hole only if the VMM has punched it since it came.
    if (!is_small) context_.vm->fill_hole(extent);
    has_failed = true;
  }
  if (has_failed) runtime_.sleep(kRestAfterFailedPlacing);
}

}  // namespace pageferry::driver
