#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <optional>
#include <thread>

#include "agent/membership/store.h"
#include "base/mutex.h"
#include "base/result.h"

namespace pageferry {

// The files "fleet.intent" and "fleet.grant" of the state directory. One that cannot be read counts
// as missing, which a planner takes for no evidence at all. A grant is also posted beside
// `vmm_socket`, where it keeps VMs from starting, and outlasts a disk that is lost.
//
// Copies are written by a thread of their own, so that a host with a failing disk can still be
// drained. A grant is written by the caller, since its host is empty by then.
class DiskStore final : public Store {
 public:
  // `wake` is called on that thread after each attempt to write.
  DiskStore(const std::filesystem::path& dir, std::filesystem::path vmm_socket, std::string boot_id,
            std::function<void()> wake);

  v1::SealedIntent copy() const override;
  uint64_t copy_version() const override;
  void keep_copy(v1::SealedIntent copy) override;
  bool granted() const override { return grant_.boot_id() == boot_id_; }
  uint64_t grant_number() const override { return grant_.number(); }
  void set_granted(bool granted, uint64_t number) override;
  std::string problem() const override;

 private:
  bool post(const v1::Grant& grant);
  bool note_attempt(const Result<>& written);
  void look_for_a_copy(const std::stop_token& stop);
  void write_copies(std::stop_token stop);
  bool write(const std::filesystem::path& file, const google::protobuf::Message& message);

  const std::filesystem::path copy_file_;
  const std::filesystem::path grant_file_;
  const std::filesystem::path vmm_socket_;
  const std::string boot_id_;
  const std::function<void()> wake_;
  v1::Grant grant_;

  mutable CheckedMutex mutex_;
  std::condition_variable_any offered_;
  v1::SealedIntent copy_ PF_GUARDED_BY(mutex_);
  std::optional<v1::SealedIntent> unwritten_ PF_GUARDED_BY(mutex_);
  std::string problem_ PF_GUARDED_BY(mutex_);
  std::jthread writer_;
};

}  // namespace pageferry
