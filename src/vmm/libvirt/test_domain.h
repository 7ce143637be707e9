#pragma once

#include <string>
#include <vector>

#include "vmm/libvirt/dialogue.h"

namespace pageferry::libvirt {

// A Dialogue with nothing around it. It notes what that does, on a clock that stands still.
class TestDomain : private Domain {
 public:
  using Lines = std::vector<std::string>;

  // libvirt has connected, and negotiated.
  explicit TestDomain(bool incoming) : dialogue(*this, incoming) {
    qemu_sends({{"QMP", Json::object()}});
    dialogue.handle_connection();
    command("qmp_capabilities");
    to_libvirt.clear();
    to_qemu.clear();
  }

  // QEMU answers at once, if it gets the command.
  void command(const std::string& name, Json arguments = Json::object()) {
    dialogue.handle_libvirt_line(
        to_line({{"execute", name}, {"arguments", std::move(arguments)}, {"id", name}}));
    settle();
  }
  // As libvirt does, this turns the others off by name.
  void set_capabilities(const Lines& names) {
    capabilities_.insert(names.begin(), names.end());
    Json list = Json::array();
    for (const std::string& name : capabilities_)
      list.push_back({{"capability", name}, {"state", std::ranges::count(names, name) != 0}});
    command("migrate-set-capabilities", {{"capabilities", list}});
  }
  void qemu_sends(const Json& message) {
    dialogue.handle_qemu_line(to_line(message));
    settle();
  }
  void qemu_shows(const std::string& status) {
    qemu_sends({{"event", "MIGRATION"}, {"data", {{"status", status}}}});
    if (status == "completed" && keeps_state_at_once) dialogue.handle_saved();
  }
  void agent_says(pageferry_phase phase, bool with_postcopy = false) {
    progress.phase = phase;
    progress.with_postcopy = with_postcopy;
    dialogue.handle_progress(progress);
    settle();
  }
  // It answers a departure that has asked for its TLS credentials.
  void qemu_has_credentials(const char* id) {
    qemu_sends({{"return", {{"tls-creds", id}}}, {"id", Job::kOwnId}});
  }
  void wait(Duration time) {
    now_ += time;
    settle();
  }
  void settle() {
    dialogue.handle_time();
    if (!passed_id_) return;
    Json reply = qemus_reply;
    reply["id"] = *std::exchange(passed_id_, {});
    qemu_sends(reply);
  }

  Dialogue dialogue;
  Progress progress;

  // How the world answers.
  Json qemus_reply = success();
  std::optional<std::string> peer = "10.0.0.2";
  Result<> definition;
  Result<> hazards;
  bool uses_vhost_user = false;
  bool gives_stream_key = false;
  bool is_permitted_if_unsupported = true;
  bool is_permitted = false;
  Result<> movable;
  Result<> agent;
  Result<> disks;
  bool pause_has_begun = false;
  bool keeps_state_at_once = true;

  // Libvirt gets "ID ok", "ID failed", or the status of a migration's event. QEMU gets commands.
  Lines to_libvirt;
  Lines to_qemu;
  Lines key_calls;  // The destination that was asked for, or "await", "ready", "error", "drop".
  Lines stream_key_calls;
  std::vector<uint64_t> passes;  // That libvirt was told of.
  int questions_for_blockers = 0;
  vmm::Facts facts;
  Json last_reply;
  Json last_passed;
  Json last_sent;  // To QEMU, by either.
  std::string logged;
  pageferry_orders orders{};
  bool is_prepared = false;  // And not finished.
  bool may_pause = false;
  bool may_take = false;
  bool has_disks = false;
  bool is_adopted = false;

 private:
  Instant now() override { return now_; }
  void log(std::string_view text) override { logged += text; }
  void send_to_libvirt(std::string_view line) override {
    Json message = parse(line);
    if (message.contains("event")) {
      std::string status = text_in(member(message, "data"), "status");
      if (!status.empty()) to_libvirt.push_back(status);
      if (auto pass = number_in(member(message, "data"), "pass")) passes.push_back(*pass);
      return;
    }
    to_libvirt.push_back(text_in(message, "id") + (message.contains("error") ? " failed" : " ok"));
    last_reply = std::move(message);
  }
  void pass_to_qemu(std::string_view line) override {
    send_to_qemu(line);
    last_passed = parse(line);
    passed_id_ = text_in(last_passed, "id");
  }
  void send_to_qemu(std::string_view line) override {
    Json command = parse(line);
    if (command["id"] == Dialogue::kBlockersId) {
      ++questions_for_blockers;
    } else {
      to_qemu.push_back(text_in(command, "execute"));
      last_sent = std::move(command);
    }
  }
  void tell(const std::function<void(vmm::Facts&)>& change) override { change(facts); }

  Result<> steer(const pageferry_orders& given) override {
    if (agent) orders = given;
    return agent;
  }
  void await_settings() override {}
  std::optional<std::string> keep_connection() override { return peer; }
  std::string resolve(const std::string& /*address*/) override { return peer.value_or(""); }
  Lines& calls_for(KeyUse use) { return use == KeyUse::kDisks ? key_calls : stream_key_calls; }
  Result<> ask_for_key(KeyUse use, const std::optional<std::string>& destination) override {
    calls_for(use).push_back(destination.value_or("await"));
    return use == KeyUse::kDisks || gives_stream_key ? agent : fail("no key");
  }
  void confirm_key(KeyUse use, const Result<Key>& taken) override {
    calls_for(use).emplace_back(!taken ? "error" : taken->lacks_postcopy ? "no postcopy" : "ready");
  }
  void drop_key(KeyUse use) override { calls_for(use).emplace_back("drop"); }
  Result<> check_definition() override { return definition; }
  bool has_shared_private_memory() override { return false; }
  void note_backend(const std::string&, bool) override {}
  std::vector<BackendFile> backends_on_tmpfs() override { return {}; }
  void expect_any_state() override {}
  bool has_vhost_user() override { return uses_vhost_user; }
  Result<> check_hazards() override { return hazards; }
  bool may_fall_back_in_the_clear() override { return is_permitted; }
  bool may_send_unsupported_in_the_clear() override { return is_permitted_if_unsupported; }
  Result<uint64_t> prepare_to_leave(bool /*needs_no_log*/) override {
    PF_TRY(movable);
    is_prepared = may_pause = true;
    return ++progress.request;
  }
  bool forbid_pause() override {
    may_pause = pause_has_begun;
    return !pause_has_begun;
  }
  bool is_placeholder(const std::string& uri) override { return uri == "fd:placeholder"; }
  Result<> listen(const std::string& /*address*/) override { return {}; }
  Result<> await_vm() override {
    is_prepared = movable.has_value();
    return movable;
  }
  void prepare_to_load() override {}
  void leave_running_to_libvirt() override {}
  void allow_taking() override { may_take = true; }
  void restore_settings() override {}
  Result<> take_disks() override {
    has_disks = disks.has_value();
    return disks;
  }
  void give_stream_to_qemu(std::string_view line) override { send_to_qemu(line); }
  void keep_listener() override {}
  Result<> give_listener_to_qemu(uint16_t /*qemus_port*/) override { return {}; }
  Result<> take_for_restore() override { return {}; }
  void adopt_vm() override { is_adopted = true; }
  bool review() override { return true; }
  bool follow_memory() override { return true; }
  void finish() override { is_prepared = may_pause = false; }

  std::set<std::string> capabilities_;
  Instant now_{1h};
  std::optional<std::string> passed_id_;
};

}  // namespace pageferry::libvirt
