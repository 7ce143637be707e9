#include "vmm/qemu/hooks/yank_guard.h"

#include <nlohmann/json.hpp>
#include <utility>

#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

using Json = nlohmann::json;

struct Guard {
  Linker link;
  char** (*to_json)(void* object) = link("qobject_to_json");  // A GString begins with its text.
  char* (*free_string)(char** string, int with_text) = link("g_string_free");
  void* (*from_json)(const char* text, QemuError**) = link("qobject_from_json");
  void (*free_arguments)(void* arguments) = link("qdict_unref");
  QmpHandler* original = nullptr;
};

Guard& guard() {
  static Guard one;
  return one;
}

// Null if they are not those of a sound command.
void* without_own_monitors(void* arguments) {
  char** text = guard().to_json(arguments);
  Json all = Json::parse(*text, nullptr, /*allow_exceptions=*/false);
  guard().free_string(text, 1);
  if (!all.contains("instances") || !all["instances"].is_array()) return nullptr;
  for (const char* id : {"pageferry", "charmonitor"})
    std::erase(all["instances"].get_ref<Json::array_t&>(), Json{{"type", "chardev"}, {"id", id}});
  return guard().from_json(all.dump().c_str(), nullptr);
}

}  // namespace

void spare_own_monitors(QmpCommand* yank) {
  if (yank == nullptr || !guard().link.check()) return;
  QmpHandler* handler = [](void* arguments, void* answer, QemuError** error) {
    auto filter = [&]() -> Result<void*> { return without_own_monitors(arguments); };
    void* rest = catching(filter).value_or(nullptr);
    guard().original(rest != nullptr ? rest : arguments, answer, error);
    if (rest != nullptr) guard().free_arguments(rest);
  };
  guard().original = std::exchange(yank->handler, handler);
}

}  // namespace pageferry::qemu
