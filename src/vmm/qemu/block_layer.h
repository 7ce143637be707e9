#pragma once

#include <string>
#include <vector>

#include "base/result.h"

// QEMU's disks, reached by its own functions. Its monitor cannot read a disk or tell which file is
// open, and `query-named-block-nodes` crashes at the filter of a job that has yet to be dismissed.
// All but check_exports() need the big lock.
namespace pageferry::qemu::block_layer {

Result<> check_exports();

struct Node {
  std::string driver;  // Empty once QEMU has given the image up.
  std::string file;
  bool skips_flushes = false;  // Although it may be written.
};

std::vector<Node> nodes();

// Reads from the storage of each image. It takes no lock on them, and writes nothing.
Result<> check_readable();

// QEMU reads a qcow2 anew as it activates it, and gives it up for good if that fails. From then on
// `cont` succeeds without having activated the disks. So this has to pass before each activation.
// If it fails, nothing has changed.
Result<> check_can_activate();

// Takes the disks for writing. It may be repeated, also after a failure.
Result<> activate();

}  // namespace pageferry::qemu::block_layer
