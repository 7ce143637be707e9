#include "vmm/libvirt/move_key.h"

#include <utility>

namespace pageferry::libvirt {
namespace {

// Longer than the agent waits for libvirtd and the destination together.
constexpr Duration kPatienceForKey = 20s;
constexpr Duration kAskAgainAfter = 500ms;

}  // namespace

const char* MoveKey::id_for(KeyUse use) {
  return use == KeyUse::kDisks ? "pageferry-key" : "pageferry-stream-key";
}

void MoveKey::ask(const std::string& destination) {
  is_destination_ = false;
  if (destination.empty()) return do_without("the destination has no IP address");
  call_agent(destination);
}

void MoveKey::await() {
  is_destination_ = true;
  call_agent(std::nullopt);
}

void MoveKey::call_agent(const std::optional<std::string>& destination) {
  state_ = State::kAsked;
  due_ = destination ? domain_.now() + kPatienceForKey : kNever;
  if (const Result<> asked = domain_.ask_for_key(use_, destination); !asked)
    do_without(asked.error().message);
}

void MoveKey::handle_key(const Result<Key>& key) {
  if (state_ != State::kAsked) return;
  if (!key) return do_without(key.error().message);
  key_ = *key;
  state_ = State::kLoading;
  due_ = kNever;
  is_in_qemu_ = true;
  Json options = {{"qom-type", "tls-creds-psk"},
                  {"id", id()},
                  {"dir", key_.folder},
                  {"endpoint", is_destination_ ? "server" : "client"}};
  options.update(more_options());
  give_qemu({.command = {{"execute", "object-add"}, {"arguments", std::move(options)}}});
  for (Step& step : steps_to_use()) give_qemu(std::move(step));
}

void MoveKey::give_qemu(Step step) {
  step.command["id"] = id();
  steps_.push_back(std::move(step));
  if (steps_.size() == 1) domain_.send_to_qemu(to_line(steps_.front().command));
}

void MoveKey::handle_reply(const Json& reply) {
  if (steps_.empty()) return;
  const Step step = std::move(steps_.front());
  steps_.pop_front();
  const std::string error = text_in(member(reply, "error"), "desc");
  if (reply.contains("error") && step.if_refused) {
    step.if_refused(error);
  } else if (reply.contains("error") && state_ == State::kLoading) {
    const std::string why =
        fmt::format("QEMU has refused {}: {}", text_in(step.command, "execute"), error);
    steps_.clear();
    if (is_destination_) domain_.confirm_key(use_, fail("{}", why));
    do_without(why);
    due_ = kNever;
  }
  if (!steps_.empty()) return domain_.send_to_qemu(to_line(steps_.front().command));
  if (state_ != State::kLoading) return;
  state_ = State::kLoaded;
  if (is_destination_) domain_.confirm_key(use_, key_);
  handle_loaded();
}

// A destination's agent may be restarting.
void MoveKey::do_without(const std::string& why) {
  domain_.drop_key(use_);
  state_ = State::kNone;
  due_ = is_destination_ ? domain_.now() + kAskAgainAfter : kNever;
  if (!is_destination_) obstacle_ = why;
}

void MoveKey::forget() {
  if (std::exchange(state_, State::kNone) != State::kNone) domain_.drop_key(use_);
  due_ = kNever;
  obstacle_.reset();
  key_ = {};
  if (!std::exchange(is_in_qemu_, false)) return;
  give_qemu({.command = {{"execute", "object-del"}, {"arguments", {{"id", id()}}}},
             .if_refused = [](const std::string&) {}});
}

Instant MoveKey::handle_time() {
  if (domain_.now() < due_) return due_;
  if (is_destination_) {
    await();
  } else {
    do_without("this host's agent does not answer");
  }
  return due_;
}

}  // namespace pageferry::libvirt
