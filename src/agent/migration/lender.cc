#include "agent/migration/lender.h"

#include "daemon/log.h"
#include "vmm/socket.h"
#include "vmm/stripes.h"

namespace pageferry {
namespace {

// Waking a thread costs more than what it then does for one fault. So the first is passed on at
// once, and those that follow within this time go together.
constexpr Duration kGatherFaults = 150us;

constexpr Duration kLendRetry = 20ms;

}  // namespace

void Lender::run(const VmmSession::Done& done, const EventFd& stop) {
  make_punctual("recalls", host_.realtime());
  Result<Fd> channel = open_channel(done, stop);
  if (!channel) {
    log::warn("cannot lend pages", {{"vm", vm_->name()}, {"error", channel.error().message}});
  }
  // Either end may be short of descriptors, and a VM on small pages cannot arrive without us.
  while (!channel) {
    pollfd stopped{stop.fd(), POLLIN};
    wait_for({&stopped, 1}, now() + kLendRetry);
    if (stopped.revents != 0) return;
    channel = open_channel([](const Result<>&) {}, stop);
  }
  ThreadGroup reader;
  reader.spawn([&] { serve_faults(stop); });
  serve_recalls(*channel, stop);
}

Result<Fd> Lender::open_channel(const VmmSession::Done& done, const EventFd& stop) {
  Result<Fd> channel = vm_->lend(host_.realtime(), done);
  if (!channel) done(std::unexpected(channel.error()));
  if (channel) PF_TRY(await_queues(*channel, stop));
  return channel;
}

Result<> Lender::await_queues(const Fd& channel, const EventFd& stop) {
  vmm::Received received;
  while ((received = vmm::receive(channel)).status == vmm::Received::Status::kNothing) {
    pollfd events[] = {{stop.fd(), POLLIN}, {channel.get(), POLLIN}};
    wait_for(events);
    if (events[0].revents != 0) return fail("the migration has ended");
  }
  if (!std::holds_alternative<vmm::Queues>(PF_TRY(std::move(received.message)))) {
    return fail("the VMM has refused");
  }
  std::vector<FaultQueue> queues;
  for (const Fd& fd : received.fds) {
    queues.push_back(PF_TRY(FaultQueue::open(fd, vm_->memory().layout())));
  }
  queues_ = std::move(queues);
  return {};
}

void Lender::serve_faults(const EventFd& stop) {
  make_punctual("loans", host_.realtime());
  std::vector<pollfd> events;
  for (const FaultQueue& queue : queues_) {
    queue.wake_all();
    events.push_back({queue.fd(), POLLIN});
  }
  events.push_back({stop.fd(), POLLIN});
  std::array<Fault, 64 * vmm::kLendingQueues> faults;
  for (wait_for(events); events.back().revents == 0; wait_for(events)) {
    Instant next = now() + kGatherFaults;
    size_t count = 0;
    for (size_t i = 0; i < queues_.size(); ++i) {
      if (events[i].revents != 0)
        count += queues_[i].read(std::span(faults).subspan(count)).value_or(0);
    }
    hand_in(std::span(faults).first(count));
    lend();
    // This also keeps a VMM that tampers with its userfaultfds from having us spin.
    std::this_thread::sleep_until(next);
  }
}

void Lender::hand_in(std::span<const Fault> faults) {
  auto core = core_.lock();
  Instant time = now();
  for (auto [region, offset, thread] : faults) {
    uint64_t in_page = offset % layout_.shapes()[region].page_bytes;
    core->handle_block_fault(layout_.page_at(region, offset), in_page, time, thread);
  }
}

void Lender::lend() {
  std::optional<Loan> loan;
  do {
    bool recall = false;
    {
      auto core = core_.lock();
      if (loan) core->handle_lent(*loan, now());
      loan = core->poll_loan();
      recall = core->has_recall();
    }
    if (loan) copy(*loan);
    if (recall) recall_bell_.ring();
  } while (loan);
}

// If this fails, the vCPU waits for the whole page.
void Lender::copy(const Loan& loan) const {
  Extent chunk = layout_.extent(ChunkRange{loan.chunk, loan.chunk + 1});
  const FaultQueue& queue = queues_[vmm::queue_at(layout_.shapes()[chunk.region], chunk.offset)];
  for (BlockMask left = loan.blocks; left != 0;) {
    BlockRun run = first_run(left);
    Extent blocks{chunk.region, chunk.offset + run.offset(), run.bytes()};
    queue.lend(blocks, vm_->memory().at(blocks.region, blocks.offset));
    left &= ~run.mask();
  }
}

void Lender::serve_recalls(const Fd& channel, const EventFd& stop) {
  for (std::optional<Recall> unsent; read_answers(channel);) {
    Instant next = core_.lock()->plan_recalls(now());
    unsent = send_recalls(channel, unsent);
    lend();
    pollfd events[] = {{stop.fd(), POLLIN},
                       {recall_bell_.fd(), POLLIN},
                       {channel.get(), static_cast<short>(POLLIN | (unsent ? POLLOUT : 0))}};
    wait_for(events, next);
    if (events[0].revents != 0) return;
    if (events[1].revents != 0) recall_bell_.clear();
  }
}

// Returns the recall that the channel had no room for, if any.
std::optional<Recall> Lender::send_recalls(const Fd& channel, std::optional<Recall> unsent) {
  while (unsent || (unsent = core_.lock()->poll_recall())) {
    if (!vmm::send(channel, vmm::TakeBack{layout_.extent(unsent->pages), unsent->wanted})) break;
    unsent.reset();
  }
  return unsent;
}

// Returns false once the VMM has hung up.
bool Lender::read_answers(const Fd& channel) {
  for (size_t count = 0; count < kMaxRequests; ++count) {
    vmm::Received received = vmm::receive(channel);
    if (received.status == vmm::Received::Status::kClosed) return false;
    if (received.status == vmm::Received::Status::kNothing) break;
    const auto* answer =
        received.message ? std::get_if<vmm::TakenBack>(&*received.message) : nullptr;
    if (answer == nullptr || !vm_->memory().layout().has_pages(answer->pages)) continue;
    auto [region, offset, bytes] = answer->pages;
    core_.lock()->handle_taken_back(
        {layout_.page_at(region, offset), layout_.page_at(region, offset + bytes)}, now());
  }
  return true;
}

}  // namespace pageferry
