#include "vmm/qemu/firmware_variables.h"

#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <filesystem>
#include <system_error>

#include "vmm/qemu/block_layer.h"
#include "vmm/qemu/safety.h"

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

}  // namespace

void FirmwareVariables::find() {
  if (!link_.check()) return;
  flashes_ = devices_.find(root_(), "cfi.pflash01");
  files_.clear();
  for (Object* device : devices_.find(root_(), "uefi-vars-sysbus")) {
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
