#pragma once

#include "vmm/libvirt/job.h"
#include "vmm/libvirt/logbook.h"
#include "vmm/libvirt/stream_key.h"

namespace pageferry::libvirt {

// The source's side. libvirt sees these statuses:
//
//   setup            the agents are agreeing. If they do not, see fall_back()
//   active           precopy
//   pre-switchover   the VM has stopped. This, `migrate-continue` and "device" are QEMU's own
//   completed        the VM is saved. The destination shows the same once it is offered
//   postcopy-active  the destination owns it, with memory still to come. "completed" follows again
//
// libvirt then runs the VM at the destination, or gives up and runs it here. It can do the second
// until it has done the first, and then "cancelled" or "failed" may follow even "completed".
class Departure final : public Job {
 public:
  // `command` is libvirt's `migrate`, and `destination` is empty if that names none that we know.
  static std::unique_ptr<Departure> begin(Domain& domain, const Preferences& preferences,
                                          Logbook& logbook, StreamKey& key, const Json& command,
                                          std::string destination);

  Answer answer(const std::string& command) override;
  void handle_connection();
  // A guest that ran has stopped, on this command of libvirt's if it has given one.
  void handle_stop(std::string_view command) { was_suspended_ |= command == "stop"; }
  void handle_qemu_status(const std::string& status) override;
  // The state is where it outlives this QEMU, which is a little after QEMU has written it.
  void handle_saved();
  Result<> regain_disks() override;
  void handle_progress(const Progress& progress) override;
  Instant handle_time() override;

  // QEMU has answered one of our own commands with this, or has refused it.
  void handle_reply(const Json& value);
  void handle_refusal(const std::string& why);
  // Why pageferry cannot carry the move, once that is known.
  const std::optional<std::string>& obstacle() const { return obstacle_; }
  // Whether libvirt may be about to end this QEMU, on the strength of the offer.
  bool may_end_source() const;

 private:
  Departure(Domain& domain, const Preferences& preferences, Logbook& logbook, StreamKey& key)
      : Job(domain, preferences), logbook_(logbook), key_(key) {}

  Answer answer_cancel();
  Json refuse_as_handed_over() const;
  Json refuse_as_undecided() const;
  Answer settle_cont();
  Answer leave_undecided();
  Answer answer_desertion(const std::string& command);
  void keep_vm();
  void cancel_save();
  void tell_of_save();
  Result<> steer();
  void follow_phase();
  Instant remind_of_completion();
  Result<> ask_agent();
  void do_without_agent();
  // Has QEMU's own migration take over, under libvirt's TLS or a key from the agents. Without
  // either the move fails, unless the operator has allowed clear text: whoever can reset a port
  // must not get to read the VM's memory.
  void fall_back(std::string_view why);
  void follow_key();
  void yield(std::string_view why);
  void stay(std::string_view why);
  Json report() const;

  bool is_agreed() const { return progress_.has_value(); }
  bool is_in(pageferry_phase phase) const { return progress_ && progress_->phase == phase; }
  bool is_handed_over() const {
    return is_in(PAGEFERRY_PHASE_HANDED_OVER) || is_in(PAGEFERRY_PHASE_COMPLETED);
  }

  Logbook& logbook_;
  StreamKey& key_;
  Json arguments_;  // Of libvirt's `migrate`.
  std::string destination_;
  uint64_t request_ = 0;
  bool starts_postcopy_ = false;
  bool wants_vm_ = false;
  bool asks_for_vm_ = false;  // Unless all of it has been offered.
  bool deserted_ = false;     // libvirt has ended its job, and so will not end QEMU.
  bool has_reconnected_ = false;
  bool was_suspended_ = false;
  bool was_refused_cont_ = false;
  bool owes_cont_ = false;  // It has been answered, and waits for the end of libvirt's job.

  std::optional<std::string> obstacle_;
  bool awaits_key_ = false;
  bool has_sent_memory_ = false;
  bool is_state_kept_ = false;

  std::optional<Progress> progress_;
  std::string save_status_;  // Of the migration that carries the device state.
  std::string error_;

  const Instant began_ = domain_.now();
  Instant heard_ = began_;
  Instant next_steer_;
  Instant agreed_ = kNever;
  Instant save_began_ = kNever;  // The guest stands still from then on,
  Instant stopped_ = kNever;     // and this is when QEMU's migration says so.
  Instant offered_ = kNever;
  Instant completed_ = kNever;  // From when all memory is at the destination.
  Instant next_reminder_ = kNever;
};

}  // namespace pageferry::libvirt
