#pragma once

#include <memory>

#include "vmm/libvirt/arrival.h"
#include "vmm/libvirt/departure.h"
#include "vmm/libvirt/disk_copy.h"
#include "vmm/libvirt/job_token.h"
#include "vmm/libvirt/zero_sweeper.h"

namespace pageferry::libvirt {

// Stands between libvirt and QEMU's monitor. It passes everything on as it is, but for what belongs
// to a migration that runs on pageferry. It has no sockets or threads.
class Dialogue {
 public:
  // The id of the question that it puts to QEMU now and then.
  static constexpr const char* kBlockersId = "pageferry-blockers";

  // `incoming` is whether QEMU waits for a VM.
  Dialogue(Domain& domain, bool incoming) : domain_(domain), incoming_(incoming) {}

  // Like QEMU, it takes one command at a time. libvirt may connect, or send a line, only while this
  // is true. So a libvirtd that restarts learns what has come of the last command of the one
  // before.
  bool is_ready() const { return !greeting_.empty() && !command_; }
  void handle_connection();
  // Another libvirtd waits to connect, so the one whose command may be held has gone.
  void handle_hang_up() {
    if (arrival_) arrival_->handle_hang_up();
  }
  void handle_libvirt_line(std::string line);
  void handle_qemu_line(const std::string& line);

  void handle_progress(const Progress& progress);
  void handle_saved();
  void handle_resumed();
  void handle_review(const Review& review);
  void handle_stream();
  // Whether a stream that comes has several connections.
  bool is_parallel() const { return preferences_.is_parallel(); }
  void handle_key(KeyUse use, const Result<Key>& key);
  void handle_exit() { logbook_.handle_exit(); }
  // Call this after any of the others. Returns when to call it again.
  Instant handle_time();

 private:
  struct Command {
    std::string line;
    Json message;
    bool is_with_qemu = false;
    std::optional<Preferences> if_refused;

    std::string name() const { return text_in(message, "execute"); }
  };

  void try_command();
  Answer answer(Command& command);
  Answer answer_migrate(const Json& command);
  Answer answer_incoming(const Json& arguments);
  Answer answer_capabilities(Command& command);
  Answer answer_parameters(Command& command);
  void share_plugged_memory(Command& command);
  void set_capabilities(Command& command);
  void note_preferences(const Command& command, bool was_refused);
  void handle_event(const Json& event, const std::string& line);
  void pass_on_reply(Json reply, const std::string& line);
  void handle_own_reply(const Json& reply);
  void handle_postcopy_refused(const std::string& why);
  Instant ask_for_blockers();
  void handle_blockers(const Json& reasons);
  // Null unless the latest migration was on pageferry.
  Job* job();

  Domain& domain_;
  bool incoming_;  // And neither kind of migration has begun.
  bool arrives_natively_ = false;
  bool lacks_disks_ = false;    // QEMU's own migration leaves them alone until the guest runs.
  std::string why_native_;      // Of the latest migration, unless `departure_` knows.
  std::optional<Json> doomed_;  // Takes the place of QEMU's reply to `migrate-incoming`.
  bool memory_may_differ_ = false;
  Instant blockers_due_;  // kNever while QEMU has the question.
  bool blockers_may_differ_ = false;
  std::string blocker_;
  bool needs_review_ = true;
  bool is_refused_ = false;
  vmm::Verdict told_verdict_;
  Logbook logbook_{domain_};
  std::string greeting_;
  bool negotiated_ = false;  // On libvirt's present connection.
  std::optional<Command> command_;

  Preferences preferences_;
  DiskCopy disk_copy_{domain_, preferences_, logbook_};
  StreamKey stream_key_{domain_, preferences_};
  JobToken token_;
  ZeroSweeper sweeper_;
  std::optional<Command> put_off_;  // Capabilities, which count if the token comes after them.
  std::optional<std::string> destination_;  // Of the descriptor that libvirt has named "migrate".
  std::unique_ptr<Departure> departure_;
  std::unique_ptr<Arrival> arrival_;
};

}  // namespace pageferry::libvirt
