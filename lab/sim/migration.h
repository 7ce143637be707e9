#pragma once

#include "driver/incoming.h"
#include "driver/outgoing.h"
#include "sim/connection.h"
#include "sim/vmm.h"

namespace pageferry::sim {

class Host;

// One side of a migration in a simulated agent: the shipped driver, and the environment that it
// runs in. It also watches the driver on behalf of the promises and the trace.
class Migration : public virtual driver::Environment, protected Connection::Tap, private Monitor {
 public:
  virtual driver::Migration& driver() = 0;

  // Puts another in its place, if it has left its attempt.
  virtual void make_successor() {}
  // Runs the driver on a thread of its own, and then has the host forget the migration.
  void start();
  // Follows an operator's order, which comes from outside any thread.
  void note_stage();
  // Threads that are woken again and again, with no work being done, are spinning.
  void note_work() { idle_waits_ = 0; }
  void release_claim() { has_claim_ = false; }

  const Record& record() const { return ledger_.record(); }
  const LedgerFile& file() const { return file_; }
  World& world() const { return world_; }
  Host& host() const { return host_; }
  Process& process() const;
  Guest& guest() const { return guest_; }
  Vmm* vmm() const { return vmm_; }
  // An earlier agent has begun this attempt at the destination.
  bool is_inherited() const { return is_inherited_; }
  bool has_claim() const { return vmm_ != nullptr && has_claim_; }

  driver::Runtime& runtime() override { return runtime_; }
  Ledger& ledger() override { return ledger_; }
  Result<> populate_ledger() override { return {}; }
  void remember(bool ended) override;
  void expect_faults(bool /*expected*/) override {}
  void tell_manager() override {}
  void log(Severity severity, std::string_view event, std::string_view error,
           std::optional<LaneId> lane) override;

 protected:
  Migration(Host& host, Guest& guest, const LedgerFile& file, Vmm* vmm);

  bool note_sent(LaneId lane, const wire::Frame& frame) override;
  void note_received(LaneId lane, const wire::Frame& frame) override;
  void note_closed(LaneId lane) override;
  void note_writing(std::span<const Content> blocks) override { vmm_->check_writable(blocks); }

  Host& host_;
  World& world_;
  Guest& guest_;
  Vmm* vmm_;

 private:
  void before_call() override;
  void after_call(const std::string& thread) override;
  void note_wait() override;
  void check_step(Stage stage) const;
  void trace(LaneId lane, std::string_view verb, const wire::Frame& frame) const;

  const LedgerFile file_;
  Ledger ledger_;
  Runtime runtime_;
  const bool is_inherited_ = vmm_ != nullptr && ledger_.record().role == Role::kDestination;
  bool has_claim_ = true;
  Stage traced_ = Stage::kPreparing;
  const Stage first_stage_ = ledger_.stage();
  unsigned idle_waits_ = 0;
};

class Outgoing final : public Migration, private driver::SourceEnvironment {
 public:
  Outgoing(Host& host, const LedgerFile& file, Vmm& vmm, Outgoing* last = nullptr);

  void make_successor() override;
  driver::Outgoing& driver() override { return driver_; }

 private:
  Dialer make_dialer(LaneId lane) override;
  bool has_unheard_vmm() override;
  bool has_run_here_since() override;
  Namesake find_namesake(bool only_booted) override;
  Result<> keep_state(std::span<const std::byte> state) override;
  Result<std::optional<std::vector<std::byte>>> kept_state() override;

  bool note_sent(LaneId lane, const wire::Frame& frame) override;
  void note_received(LaneId lane, const wire::Frame& frame) override;
  void note_closed(LaneId lane) override;
  bool note_updates(LaneId lane, std::span<const wire::Update> updates);
  void set_missing(LaneId lane, bool missing);

  const size_t destination_ = guest_.destination();
  std::vector<BlockMask> requested_;  // By chunk.
  LaneSet missing_;                   // These should be up, and are not.
  driver::Outgoing driver_;
};

class Incoming final : public Migration, private driver::DestinationEnvironment {
 public:
  // Without a VMM, it looks for one.
  Incoming(Host& host, Guest& guest, const LedgerFile& file, Vmm* vmm);

  driver::Migration& driver() override { return driver_; }
  void adopt(std::unique_ptr<Connection> connection, const wire::Hello& hello);

 private:
  Result<std::unique_ptr<driver::ArrivingVm>> claim_vm() override;
  bool is_vm_claimed() override;
  bool has_run_here_since() override;
  void revise_refusal(wire::Status& refusal) override;
  bool has_spare_vmm() override { return true; }
  Result<std::optional<Launch>> launch_vmm() override;

  Instant vmm_waits_from_;
  driver::Incoming driver_;
};

}  // namespace pageferry::sim
