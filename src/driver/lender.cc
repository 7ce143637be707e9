#include "driver/lender.h"

namespace pageferry::driver {
namespace {

// Waking a thread costs more than what it then does for one fault. So the first is passed on at
// once, and those that follow within this time go together.
constexpr Duration kGatherFaults = 150us;

constexpr Duration kLendRetry = 20ms;

}  // namespace

void Lender::run(const Vmm::Done& done) {
  runtime_.make_punctual("recalls", Channel::kUrgent);
  Result<std::unique_ptr<LendingChannel>> channel = vm_->start_lending(done);
  if (!channel) {
    environment_.log(Environment::Severity::kWarning, "cannot lend pages", channel.error().message,
                     {});
  }
  // Either end may be short of descriptors, and a VM on small pages cannot arrive without us.
  while (!channel) {
    runtime_.sleep(kLendRetry);
    if (core_.stopped() || has_ended(core_.lock()->stage())) return;
    channel = vm_->start_lending([](const Result<>&) {});
  }
  channel_ = *std::move(channel);
  std::unique_ptr<Threads> reader = runtime_.make_threads();
  reader->spawn([this] { serve_faults(); });
  serve_recalls();
}

void Lender::serve_faults() {
  runtime_.make_punctual("loans", Channel::kUrgent);
  std::unique_ptr<FaultReader> reader = channel_->read_faults();
  while (std::optional<std::span<const Fault>> faults = reader->read()) {
    Instant next = now() + kGatherFaults;
    hand_in(*faults);
    lend();
    // This also keeps a VMM that tampers with its userfaultfds from having us spin.
    runtime_.sleep(next - now());
  }
}

void Lender::hand_in(std::span<const Fault> faults) {
  auto core = core_.lock();
  Instant time = now();
  for (auto [region, offset, thread] : faults) {
    uint64_t in_page = offset % layout_.shapes()[region].page_bytes;
    Lending::of(core->placement())
        .handle_fault(layout_.page_at(region, offset), in_page, time, thread);
  }
}

// Makes the loans that are due. It follows each frame, and each batch of faults.
void Lender::lend() {
  std::optional<Loan> loan;
  do {
    bool recall = false, wakes_all = false;
    {
      auto core = core_.lock();
      Lending& lending = Lending::of(core->placement());
      if (loan) lending.handle_lent(*loan, now());
      loan = lending.poll_loan();
      recall = lending.has_recall();
      wakes_all = !loan && (lending.poll_wake_all() || core->poll_wake_all());
    }
    if (loan) copy(*loan);
    if (recall) recall_event_->notify();
    if (wakes_all) {
      channel_->wake_all();
      vm_->wake_all();
    }
  } while (loan);
}

// If this fails, the vCPU waits for the whole page.
void Lender::copy(const Loan& loan) const {
  Extent chunk = layout_.extent(ChunkRange{loan.chunk, loan.chunk + 1});
  for (BlockRun run : BlockRuns(loan.blocks)) {
    channel_->lend({chunk.region, chunk.offset + run.offset(), run.bytes()});
  }
}

void Lender::serve_recalls() {
  for (std::optional<Recall> unsent; read_answers();) {
    Instant next = Lending::of(core_.lock()->placement()).plan_recalls(now());
    unsent = send_recalls(unsent);
    lend();
    if (!channel_->wait(*recall_event_, next, unsent.has_value())) return;
  }
}

// Returns the recall that the channel had no room for, if any.
std::optional<Recall> Lender::send_recalls(std::optional<Recall> unsent) {
  while (unsent || (unsent = Lending::of(core_.lock()->placement()).poll_recall())) {
    if (!channel_->recall(layout_.extent(unsent->pages), unsent->wanted)) break;
    unsent.reset();
  }
  return unsent;
}

Result<> Lender::read_answers() {
  for (size_t count = 0; count < kMaxRequests; ++count) {
    std::optional<Extent> pages = PF_TRY(channel_->read_answer());
    if (!pages) break;
    auto [region, offset, bytes] = *pages;
    Lending::of(core_.lock()->placement())
        .handle_taken_back(
            {layout_.page_at(region, offset), layout_.page_at(region, offset + bytes)}, now());
  }
  return {};
}

}  // namespace pageferry::driver
