#include "vmm/qemu/devices/firmware_variables.h"

#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <system_error>

#include "vmm/qemu/disks/block_layer.h"
#include "vmm/qemu/hooks/descriptions.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

Result<> copy_over(const Fd& from, int to) {
  off_t bytes = ::lseek(from.get(), 0, SEEK_END), done = 0;
  if (bytes == 0) return {};
  if (::lseek(to, 0, SEEK_SET) != 0 || ::sendfile(to, from.get(), &done, bytes) != bytes ||
      ::ftruncate(to, bytes) != 0 || ::fsync(to) != 0)
    return fail_errno("writing the firmware's variables");
  return {};
}

// Before 11.0, QEMU leaves a loaded variable's pointer to its digest as malloc() gave it, and then
// follows that. So its description of them, which is constant, gets a step that clears each first.
Result<> clear_variables_before_their_load() {
  struct Description {  // The start of QEMU's VMStateDescription.
    const char* name;
    int numbers[4];
    int (*before_load)(void* variable);
  };
  auto* description = exported<Description>("vmstate_uefi_variable");
  for (const link_map* module = _r_debug.r_map; description == nullptr && module != nullptr;
       module = module->l_next) {
    if (!std::string_view(module->l_name).contains("hw-uefi-vars")) continue;
    if (void* handle = ::dlopen(module->l_name, RTLD_NOW | RTLD_NOLOAD))
      description = static_cast<Description*>(::dlsym(handle, "vmstate_uefi_variable"));
  }
  if (description == nullptr || description->before_load != nullptr) return {};
  PF_TRY(make_writable(static_cast<void*>(&description->before_load)));
  description->before_load = [](void* variable) {
    std::memset(variable, 0, ::malloc_usable_size(variable));
    return 0;
  };
  return {};
}

}  // namespace

void FirmwareVariables::find(bool needs_clearing) {
  if (!link_.check()) return;
  flashes_ = devices_.find(root_(), "cfi.pflash01");
  files_.clear();
  for (Object* device : devices_.find(root_(), "uefi-vars-sysbus")) {
    needs_clearing_ = needs_clearing;
    Property* property = find_property_(device, "jsonfile");
    char** name = property != nullptr ? address_of_(device, property->field) : nullptr;
    if (name == nullptr || *name == nullptr) continue;
    int* descriptor = reinterpret_cast<int*>(name + 1);
    std::error_code error;
    if (std::filesystem::equivalent(*name, fmt::format("/proc/self/fd/{}", *descriptor), error))
      files_.push_back({descriptor});
  }
}

Result<> FirmwareVariables::expect_load() {
  if (needs_clearing_) PF_TRY(clear_variables_before_their_load());
  for (File& file : files_) {
    if (file.set_aside) continue;
    int stand_in = ::memfd_create("pageferry-variables", MFD_CLOEXEC);
    if (stand_in < 0) return fail_errno("making a file for the firmware's variables");
    file.set_aside = Fd(std::exchange(*file.descriptor, stand_in));
  }
  due_flashes_ = flashes_;
  return {};
}

void FirmwareVariables::store() {
  auto log = [](const Result<>& stored) {
    if (!stored) say(stored.error().message);
  };
  std::erase_if(due_flashes_, [&](Object* flash) {
    if (!take_drive(flash)) return false;
    log(store_flash(flash));
    return true;
  });
  for (File& file : files_) {
    if (!file.set_aside) continue;
    Fd stand_in(std::exchange(*file.descriptor, file.set_aside.release()));
    log(copy_over(stand_in, *file.descriptor));
  }
}

// QEMU stops at the first disk that it cannot take, which may come before this one.
bool FirmwareVariables::take_drive(Object* flash) const {
  void* drive = drive_of_(flash);
  return drive == nullptr || block_layer::activate_one(drive);
}

Result<> FirmwareVariables::store_flash(Object* flash) const {
  void* drive = drive_of_(flash);
  if (drive == nullptr || !is_writable_(drive)) return {};
  int status = write_(drive, 0, size_of_(memory_of_(flash)), start_of_(memory_of_(flash)), 0);
  if (status >= 0) return {};
  return fail("writing the firmware's flash: {}", std::generic_category().message(-status));
}

}  // namespace pageferry::qemu
