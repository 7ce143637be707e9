#pragma once

#include <string>

#include "pageferry/v1/fleet.pb.h"

namespace pageferry {

// What a host keeps for its cell across a restart of its agent. One thread uses it.
class Store {
 public:
  virtual ~Store() = default;

  // The copy of the intent that a restarted agent would find. keep_copy() does not wait for that.
  virtual v1::SealedIntent copy() const = 0;
  virtual uint64_t copy_version() const = 0;
  virtual void keep_copy(v1::SealedIntent copy) = 0;

  // Whether the host has been granted a reboot since it last booted. It turns true only once a
  // restarted agent would find it so.
  virtual bool granted() const = 0;
  virtual uint64_t grant_number() const = 0;
  virtual void set_granted(bool granted, uint64_t number) = 0;

  // Why the latest write failed. Empty if it did not.
  virtual std::string problem() const = 0;
};

// For tests, and for simulated hosts, whose agents never restart.
class MemoryStore final : public Store {
 public:
  v1::SealedIntent copy() const override { return copy_; }
  uint64_t copy_version() const override { return copy_.version(); }
  void keep_copy(v1::SealedIntent copy) override { copy_ = std::move(copy); }
  bool granted() const override { return granted_; }
  uint64_t grant_number() const override { return number_; }
  void set_granted(bool granted, uint64_t number) override { granted_ = granted, number_ = number; }
  std::string problem() const override { return ""; }

 private:
  v1::SealedIntent copy_;
  bool granted_ = false;
  uint64_t number_ = 0;
};

}  // namespace pageferry
