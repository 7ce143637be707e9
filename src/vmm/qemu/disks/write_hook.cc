#include "vmm/qemu/disks/write_hook.h"

#include <algorithm>
#include <atomic>
#include <memory>
#include <set>
#include <utility>

#include "vmm/qemu/disks/sector_watch.h"
#include "vmm/qemu/hooks/commands.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu::block_layer {
namespace {

using Kind = DiskWrite::Kind;

constexpr size_t kMostNodes = 1024;
constexpr size_t kMostDrivers = 16;  // NBD and Gluster have one for each transport.

// These change their storage only by the functions of IoFunctions.
constexpr std::string_view kStorageDrivers[] = {"file", "gluster", "host_device", "iscsi",
                                                "iser", "nbd",     "nfs",         "ssh"};
// Of these it is enough to know where the guest has written, for a later mirror.
constexpr std::string_view kImageDrivers[] = {"luks", "qcow2", "rbd"};

// The start of QEMU's QEMUIOVector.
struct IoVector {
  const iovec* pieces;
  int count;
};

// Neighbouring fields of QEMU's BlockDriver. A driver has one of each three.
struct IoFunctions {
  void *read_sectors, *read, *read_part;
  int (*write_sectors)(BlockDriverState*, int64_t first, int count, IoVector*, int flags);
  int (*write)(BlockDriverState*, int64_t offset, int64_t bytes, IoVector*, int flags);
  int (*write_part)(BlockDriverState*, int64_t offset, int64_t bytes, IoVector*, size_t skipped,
                    int flags);
  int (*write_zeros)(BlockDriverState*, int64_t offset, int64_t bytes, int flags);
  int (*discard)(BlockDriverState*, int64_t offset, int64_t bytes);
};

// It is used again for another node, and never freed.
struct Watched {
  std::string name;  // A new node may get the address of a closed one.
  bool is_storage = false;
  SectorWatch own;
  SectorWatch copy;  // Of the target of its latest mirror.
  std::atomic<bool> is_mirrored = false;
  std::atomic<Watched*> mirror_source = nullptr;
};

struct Hook {
  Linker link;
  void* commands = link("qmp_commands");
  QmpCommand* (*find_command)(void* commands, const char* name) = link("qmp_find_command");
  void** (*find_driver)(const char* name) = link("bdrv_find_format");
  BlockDriverState* (*next_node)(BlockDriverState*) = link("bdrv_next_all_states");
  const char* (*driver_name)(BlockDriverState*) = link("bdrv_get_format_name");
  const char* (*node_name)(BlockDriverState*) = link("bdrv_get_node_name");
  BdrvChild* (*primary_child)(BlockDriverState*) = link("bdrv_primary_child");
  int64_t (*length)(BlockDriverState*) = link("bdrv_getlength");
  bool (*is_in_qemus_postcopy)() = link("migration_in_incoming_postcopy");

  size_t first_function = 0;  // In words from the start of a driver.
  std::vector<IoFunctions*> drivers;
  std::array<IoFunctions, kMostDrivers> originals{};

  // I/O threads search these without a lock.
  std::atomic<size_t> count = 0;
  std::array<std::atomic<BlockDriverState*>, kMostNodes> nodes{};
  std::array<Watched*, kMostNodes> watched{};
};

Hook* hook = nullptr;  // QEMU gives a driver's function no context.
std::atomic<bool> memory_is_arriving = false;

size_t index_of(const BlockDriverState* node) {
  const std::span nodes = std::span(hook->nodes).first(hook->count);
  const auto found = std::ranges::find(nodes, node, [](const auto& one) { return one.load(); });
  return found != nodes.end() ? found - nodes.begin() : kMostNodes;
}

Watched* find(const BlockDriverState* node) {
  const size_t index = index_of(node);
  return index < kMostNodes ? hook->watched[index] : nullptr;
}

// The first node at or below that one which is watched.
Watched* find_below(BlockDriverState* node, bool must_be_storage) {
  while (hook != nullptr && node != nullptr) {
    Watched* watched = find(node);
    if (watched != nullptr && (watched->is_storage || !must_be_storage)) return watched;
    const BdrvChild* child = hook->primary_child(node);
    node = child != nullptr ? child->node : nullptr;
  }
  return nullptr;
}

// It runs in the request's coroutine, on any of QEMU's threads.
int pass_on(BlockDriverState* node, int64_t offset, int64_t bytes, Kind kind, const IoVector* data,
            auto call) {
  Watched* watched = find(node);
  if (watched == nullptr) return call();
  DiskWrite write{static_cast<uint64_t>(offset), static_cast<uint64_t>(bytes), kind};
  if (data != nullptr) {
    write.data = {data->pieces, static_cast<size_t>(data->count)};
    if (memory_is_arriving || hook->is_in_qemus_postcopy()) write.kind = Kind::kUnknown;
    if (write.kind == Kind::kData || !watched->is_storage)
      watched->own.add_recent(write.offset, write.bytes);
    if (watched->is_mirrored) watched->copy.add_recent(write.offset, write.bytes);
  }
  if (!watched->is_storage) return call();
  Watched* source = watched->mirror_source;
  watched->own.begin(write);
  if (source != nullptr) source->copy.begin(write);
  const int status = call();
  watched->own.end(write, status >= 0);
  if (source != nullptr) source->copy.end(write, status >= 0);
  return status;
}

template <size_t kDriver>
constexpr IoFunctions kStandIns{
    .read_sectors = nullptr,
    .read = nullptr,
    .read_part = nullptr,
    .write_sectors =
        [](BlockDriverState* node, int64_t first, int count, IoVector* data, int flags) {
          constexpr int64_t kUnit = kSectorBytes;
          return pass_on(node, first * kUnit, count * kUnit, Kind::kData, data, [&] {
            return hook->originals[kDriver].write_sectors(node, first, count, data, flags);
          });
        },
    .write =
        [](BlockDriverState* node, int64_t offset, int64_t bytes, IoVector* data, int flags) {
          return pass_on(node, offset, bytes, Kind::kData, data, [&] {
            return hook->originals[kDriver].write(node, offset, bytes, data, flags);
          });
        },
    .write_part =
        [](BlockDriverState* node, int64_t offset, int64_t bytes, IoVector* data, size_t skipped,
           int flags) {
          return pass_on(node, offset, bytes, Kind::kUnknown, data, [&] {
            return hook->originals[kDriver].write_part(node, offset, bytes, data, skipped, flags);
          });
        },
    .write_zeros =
        [](BlockDriverState* node, int64_t offset, int64_t bytes, int flags) {
          return pass_on(node, offset, bytes, Kind::kZeros, nullptr, [&] {
            return hook->originals[kDriver].write_zeros(node, offset, bytes, flags);
          });
        },
    .discard =
        [](BlockDriverState* node, int64_t offset, int64_t bytes) {
          return pass_on(node, offset, bytes, Kind::kUnknown, nullptr,
                         [&] { return hook->originals[kDriver].discard(node, offset, bytes); });
        }};

constexpr auto kAllStandIns = []<size_t... kDrivers>(std::index_sequence<kDrivers...>) {
  return std::array{kStandIns<kDrivers>...};
}(std::make_index_sequence<kMostDrivers>());

// Versions of QEMU have those fields at different places. Which of them are null in two known
// drivers shows where.
std::optional<size_t> find_first_function(void* const* file, void* const* qcow2) {
  constexpr size_t kMostWordsBefore = 90;
  auto fits = [](void* const* words, std::string_view pattern) {
    return std::ranges::all_of(pattern,
                               [&](char one) { return (*words++ != nullptr) == (one == 'x'); });
  };
  std::vector<size_t> places;
  for (size_t at = 0; at < kMostWordsBefore && file != nullptr && qcow2 != nullptr; ++at) {
    if (fits(file + at, "-x--x-xx") && fits(qcow2 + at, "--x--xxx")) places.push_back(at);
  }
  return places.size() == 1 ? std::optional(places[0]) : std::nullopt;
}

// Returns whether the node's requests pass through our functions.
bool stand_in_for_driver(BlockDriverState* node) {
  void** driver = find_driver_named(node, hook->driver_name(node));
  if (driver == nullptr) return false;
  auto* functions = reinterpret_cast<IoFunctions*>(driver + hook->first_function);
  if (std::ranges::count(hook->drivers, functions) != 0) return true;
  const size_t index = hook->drivers.size();
  if (index == kMostDrivers) return false;
  hook->drivers.push_back(functions);
  hook->originals[index] = *functions;
  auto replace = [&](auto... field) {
    ((functions->*field != nullptr
          ? std::atomic_ref(functions->*field).store(kAllStandIns[index].*field)
          : void()),
     ...);
  };
  replace(&IoFunctions::discard, &IoFunctions::write_zeros, &IoFunctions::write_part,
          &IoFunctions::write, &IoFunctions::write_sectors);
  return true;
}

void forget_targets_of(const Watched* source) {
  for (Watched* watched : std::span(hook->watched).first(hook->count)) {
    if (watched->mirror_source == source) watched->mirror_source = nullptr;
  }
}

void take_in(BlockDriverState* node) {
  const std::string_view driver = hook->driver_name(node);
  const bool is_storage = std::ranges::count(kStorageDrivers, driver) != 0;
  if (!is_storage && std::ranges::count(kImageDrivers, driver) == 0) return;
  const size_t index = std::min(index_of(nullptr), hook->count.load());
  if (index == kMostNodes || !stand_in_for_driver(node)) return;
  if (index == hook->count) hook->watched[index] = new Watched;
  Watched& watched = *hook->watched[index];
  forget_targets_of(&watched);
  watched.name = hook->node_name(node);
  watched.is_storage = is_storage;
  watched.own.clear();
  watched.copy.clear();
  watched.is_mirrored = false;
  watched.mirror_source = nullptr;
  hook->nodes[index] = node;
  hook->count = std::max(hook->count.load(), index + 1);
}

// A new node may have both the address and the name of a closed one, so this looks before too.
template <int kKey>
void watch_nodes_around(const char* command_name) {
  static QmpHandler* original = nullptr;
  QmpCommand* command = hook->find_command(hook->commands, command_name);
  if (command == nullptr) return;
  original = std::exchange(command->handler, [](void* arguments, void* answer, QemuError** error) {
    watch_present_nodes();
    original(arguments, answer, error);
    watch_present_nodes();
  });
}

// That changes a volume without a write. It is so rare that all volumes may as well begin anew.
void forget_sectors_after_resize() {
  static QmpHandler* original = nullptr;
  QmpCommand* command = hook->find_command(hook->commands, "block_resize");
  if (command == nullptr) return;
  original = std::exchange(command->handler, [](void* arguments, void* answer, QemuError** error) {
    original(arguments, answer, error);
    for (Watched* watched : std::span(hook->watched).first(hook->count)) {
      if (watched->is_storage) watched->own.clear();
    }
  });
}

}  // namespace

Result<> watch_writes() {
  auto made = std::make_unique<Hook>();
  PF_TRY(made->link.check());
  const std::optional<size_t> first =
      find_first_function(made->find_driver("file"), made->find_driver("qcow2"));
  if (!first) return fail("this QEMU's block drivers have an unknown layout");
  made->first_function = *first;
  hook = made.release();
  watch_nodes_around<0>("blockdev-add");
  watch_nodes_around<1>("device_add");
  forget_sectors_after_resize();
  watch_present_nodes();
  return {};
}

void watch_present_nodes() {
  if (hook == nullptr) return;
  MemoryPatience patience;
  std::set<BlockDriverState*> present;
  for (BlockDriverState* node = nullptr; (node = hook->next_node(node)) != nullptr;) {
    if (hook->driver_name(node) != nullptr) present.insert(node);
  }
  for (size_t index = 0; index < hook->count; ++index) {
    BlockDriverState* node = hook->nodes[index];
    if (present.contains(node) && hook->watched[index]->name == hook->node_name(node)) {
      present.erase(node);
    } else {
      hook->nodes[index] = nullptr;
    }
  }
  std::ranges::for_each(present, take_in);
}

// A migration's target is raw, so its storage has the offsets of the guest's disk.
void watch_mirror(BlockDriverState* source, BlockDriverState* target) {
  Watched* original = find_below(source, /*must_be_storage=*/false);
  if (original == nullptr) return;
  forget_targets_of(original);
  original->is_mirrored = true;
  original->copy.watch_copy_of(original->own, std::max<int64_t>(hook->length(source), 0));
  if (Watched* copy = find_below(target, /*must_be_storage=*/false)) copy->mirror_source = original;
}

void set_memory_is_arriving(bool is_arriving) { memory_is_arriving = is_arriving; }

SectorDigests written_sectors(BlockDriverState* image) {
  const Watched* watched = find_below(image, /*must_be_storage=*/true);
  return watched != nullptr ? watched->own.known() : SectorDigests();
}

void assume_written(BlockDriverState* image, const SectorDigests& sectors) {
  if (Watched* watched = find_below(image, /*must_be_storage=*/true)) watched->own.assume(sectors);
}

SectorDigests mirrored_sectors(BlockDriverState* image) {
  const Watched* watched = find_below(image, /*must_be_storage=*/false);
  return watched != nullptr ? watched->copy.known() : SectorDigests();
}

}  // namespace pageferry::qemu::block_layer
