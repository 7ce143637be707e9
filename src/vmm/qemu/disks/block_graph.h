#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

// What none of QEMU's functions tells of its block nodes. Each of these checks the layout that it
// relies on. They need the big lock.
namespace pageferry::qemu::block_layer {

struct BlockDriverState;

// The start of QEMU's edge from a node to a child.
struct BdrvChild {
  BlockDriverState* node;
  const char* name;
  const void* kind;
  unsigned role;
  void* parent;
  uint64_t permissions[2];
  bool is_frozen;
  BdrvChild* next;
  BdrvChild** link;  // What points to this one: another's `next`, or the head in the parent.
};

// Two neighbouring fields near the start of a node.
struct Driver {
  void* functions;  // Null once QEMU has given the node up.
  void* state;
};

// Null unless the node has those functions.
Driver* find_driver_in(BlockDriverState* node, void* functions);

// The node's own BlockDriver, or null. `name` is QEMU's very pointer to that driver's name, which
// several drivers may have.
void** find_driver_named(BlockDriverState* node, const char* name);

// The node's name if that is a list of options, and otherwise null. Call bdrv_refresh_filename()
// first.
const char* find_options_in(BlockDriverState* node);

// Where the node keeps that name of its file, if near its start. It is the same for all nodes.
std::optional<size_t> find_name_in(BlockDriverState* node, std::string_view name);

// The other children of the same parent that hold bytes of its image, such as a qcow2's data file.
// A backing image is not among them.
std::vector<BdrvChild*> parts_beside(BdrvChild* primary);

}  // namespace pageferry::qemu::block_layer
