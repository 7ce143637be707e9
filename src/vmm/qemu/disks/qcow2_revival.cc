#include "vmm/qemu/disks/qcow2_revival.h"

#include <malloc.h>

#include <algorithm>
#include <array>
#include <climits>
#include <memory>
#include <nlohmann/json.hpp>
#include <span>

#include "vmm/qemu/hooks/exports.h"

namespace pageferry::qemu::block_layer {
namespace {

using Json = nlohmann::json;

constexpr const char* kSecret = "encrypt.key-secret";
constexpr std::string_view kOptions = "json:";

struct Functions {
  Linker link;
  void* (*find_driver)(const char* name) = link("bdrv_find_format");
  const char* (*node_name)(BlockDriverState*) = link("bdrv_get_node_name");
  int (*flags)(BlockDriverState*) = link("bdrv_get_flags");
  const char* (*driver_name)(BlockDriverState*) = link("bdrv_get_format_name");
  BdrvChild* (*primary_child)(BlockDriverState*) = link("bdrv_primary_child");
  void (*refresh_file_name)(BlockDriverState*) = link("bdrv_refresh_filename");
  void (*backing_name)(BlockDriverState*, char* into, int size) = link("bdrv_get_backing_filename");
  const char* (*text_in)(void* options, const char* key) = link("qdict_get_try_str");
  BlockDriverState* (*open)(const char* file, const char* node, void* options, int flags,
                            QemuError**) = link("bdrv_open");
  void (*close)(BlockDriverState*) = link("bdrv_unref");
};

// These fields of a node follow closely on its driver. The name of an encrypted image is its
// options as text, which QEMU cuts off if the chain is long.
struct Names {
  std::array<char, PATH_MAX> name, backing_name, resolved_backing_name;
  std::array<char, 16> backing_format;
};

// The next field is the dictionary of those options.
void* options_after(const Names& names) {
  const char* end = names.backing_format.data() + names.backing_format.size();
  const size_t padding = -reinterpret_cast<uintptr_t>(end) % alignof(void*);
  return *reinterpret_cast<void* const*>(end + padding);
}

Result<std::string> secret_of(const Functions& qemu, BlockDriverState* node, Driver& driver) {
  driver.functions = qemu.find_driver("qcow2");
  qemu.refresh_file_name(node);  // This needs a driver, but not its state.
  driver.functions = nullptr;
  std::string_view start(reinterpret_cast<const char*>(&driver), 64);
  size_t at = start.find(kOptions);
  if (at == std::string_view::npos) return {};
  const auto& names = *reinterpret_cast<const Names*>(&start[at]);
  std::array<char, PATH_MAX> backing_name{};
  qemu.backing_name(node, backing_name.data(), backing_name.size());
  if (std::string_view(backing_name.data()) != names.backing_name.data() ||
      options_after(names) == nullptr)
    return fail("this QEMU's nodes have an unknown layout");
  const char* secret = qemu.text_in(options_after(names), kSecret);
  return secret != nullptr ? secret : "";
}

BdrvChild* data_child(BdrvChild* file) {
  std::vector parts = parts_beside(file);
  return parts.empty() ? file : parts[0];
}

}  // namespace

// It opens the same image as a second node, and has the two trade their drivers and states.
Result<> revive_qcow2(BlockDriverState* node, BdrvChild* file) {
  static const Functions qemu;
  PF_TRY(qemu.link.check());
  Driver* of_file = find_driver_in(file->node, qemu.find_driver(qemu.driver_name(file->node)));
  if (of_file == nullptr) return fail("this QEMU's nodes have an unknown layout");
  auto driver_in = [&](BlockDriverState* any) -> Driver& {
    auto offset = reinterpret_cast<char*>(of_file) - reinterpret_cast<char*>(file->node);
    return *reinterpret_cast<Driver*>(reinterpret_cast<char*>(any) + offset);
  };

  // The timer that cleans the cache would point to the second node.
  Json options = {{"driver", "qcow2"},
                  {"file", qemu.node_name(file->node)},
                  {"backing", nullptr},
                  {"cache-clean-interval", "0"}};
  BdrvChild* data = data_child(file);
  if (data != file) options["data-file"] = qemu.node_name(data->node);
  if (std::string secret = PF_TRY(secret_of(qemu, node, driver_in(node))); !secret.empty())
    options[kSecret] = secret;
  std::string name = fmt::format("{}{}", kOptions, options.dump());
  std::unique_ptr<BlockDriverState, decltype(Functions::close)> twin(
      qemu.open(name.c_str(), nullptr, nullptr, qemu.flags(node), nullptr), qemu.close);
  if (!twin) return fail("it cannot read the image's tables. Mend this host's way to its storage");

  // The state points to the child that has the data, and to nothing else of its node's.
  void* state = driver_in(twin.get()).state;
  std::span words(static_cast<BdrvChild**>(state), ::malloc_usable_size(state) / sizeof(void*));
  auto pointer = std::ranges::find(words, data_child(qemu.primary_child(twin.get())));
  if (pointer == words.end()) return fail("this QEMU's qcow2 has an unknown layout");
  *pointer = data;
  std::swap(driver_in(node), driver_in(twin.get()));
  return {};
}

}  // namespace pageferry::qemu::block_layer
