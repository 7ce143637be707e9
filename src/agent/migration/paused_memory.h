#pragma once

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "agent/host/vmms/vm_registry.h"
#include "agent/migration/ledger_file.h"
#include "driver/seam/leaving_vm.h"

namespace pageferry {

// Notices when another program writes over a paused VM whose VMM has exited. A supervisor may start
// a new VMM on the same named file, and that can load its kernel before it attaches and is refused.
//
// It reads a probe of each chunk after the pause, and keeps those in the ledger's file. Once the
// VMM has exited, memory is sent only while its probes are unchanged. A probe is a sample, so a
// smaller write can pass. Memory that has no name needs none of this. Any thread may use the const
// methods.
class PausedMemory {
 public:
  // Both outlive this.
  PausedMemory(const LedgerFile& file, const VmmSession& vm);

  // Whether another program may have opened the memory after its VMM had exited.
  static bool is_exposed(const VmmSession& vm);

  // Returns `saved` for the VMM's answer to the pause, which then also has the probes read.
  driver::LeavingVm::Saved read_after(driver::LeavingVm::Saved saved);

  // Call it after the batch has been read. It fails with kInvalid if the memory has changed.
  Result<> check(const Batch& batch) const;
  // Of chunks that seem to be holes: the offset of the first that had data, or one beyond them.
  uint64_t first_emptied(Extent chunks) const;

 private:
  Result<> load();
  Result<> keep() const;
  void read(const std::stop_token& stop);
  bool has_changed(ChunkIndex chunk) const;
  bool has_to_check() const;

  const LedgerFile& file_;
  const VmmSession& vm_;
  std::vector<Probe> probes_;         // By chunk. It is empty if no file has a name.
  std::atomic<uint64_t> probed_ = 0;  // So many have been read.
  const std::shared_ptr<std::atomic<bool>> may_read_ = std::make_shared<std::atomic<bool>>();
  std::jthread reading_;
};

}  // namespace pageferry
