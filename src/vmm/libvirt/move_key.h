#pragma once

#include <deque>
#include <vector>

#include "vmm/libvirt/domain.h"

namespace pageferry::libvirt {

// One of the keys of a move. It gets that from the agent, loads it into QEMU as TLS credentials,
// and gives QEMU the commands that put those to use. libvirt's commands must wait while it is busy.
class MoveKey {
 public:
  // A command for QEMU. If `if_refused` is set, the key is of use even if QEMU refuses it.
  struct Step {
    Json command;
    std::function<void(const std::string& why)> if_refused;
  };
  using Steps = std::vector<Step>;

  virtual ~MoveKey() = default;

  // The id of the credentials among QEMU's objects, and of the commands that this gives.
  static const char* id_for(KeyUse use);
  const char* id() const { return id_for(use_); }

  bool is_busy() const { return !steps_.empty(); }
  bool is_loaded() const { return state_ == State::kLoaded; }
  // Why a source has got no key since it last asked.
  const std::optional<std::string>& obstacle() const { return obstacle_; }

  // Takes the agent's answer.
  void handle_key(const Result<Key>& key);
  // Takes QEMU's reply to a command that has id().
  void handle_reply(const Json& reply);
  // Returns when to call it again.
  virtual Instant handle_time();

 protected:
  MoveKey(Domain& domain, KeyUse use) : domain_(domain), use_(use) {}

  // A source asks once. A destination calls each agent of its host, until forget().
  void ask(const std::string& destination);
  void await();
  // Stops either, and takes the key out of QEMU and off the disk.
  void forget();

  bool has_asked() const { return state_ != State::kNone || obstacle_; }
  bool is_in_qemu() const { return is_in_qemu_; }
  bool is_destination() const { return is_destination_; }
  void give_qemu(Step step);

  // What is added to the options of the credentials.
  virtual Json more_options() const { return Json::object(); }
  // The commands that follow their loading.
  virtual Steps steps_to_use() = 0;
  virtual void handle_loaded() = 0;

  Domain& domain_;
  Key key_;  // As it came. A destination confirms it as its steps have left it.

 private:
  enum class State : uint8_t { kNone, kAsked, kLoading, kLoaded };

  void call_agent(const std::optional<std::string>& destination);
  void do_without(const std::string& why);

  const KeyUse use_;
  State state_ = State::kNone;
  bool is_destination_ = false;
  bool is_in_qemu_ = false;
  Instant due_ = kNever;    // When a source gives up on its agent, or a destination calls again.
  std::deque<Step> steps_;  // QEMU has the first.
  std::optional<std::string> obstacle_;
};

}  // namespace pageferry::libvirt
