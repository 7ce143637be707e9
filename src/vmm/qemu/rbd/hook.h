#pragma once

#include <memory>
#include <string>

#include "vmm/fence/mark_store.h"

// QEMU gives nobody its handle of an RBD image. So the adapter stands in for librbd's rbd_open()
// and rbd_close(), passes each call on, and keeps a list of the open images.
namespace pageferry::qemu {

// The store of a VM's mark in the image at that path, as rbd_path() gives it. It is null if
// the path is of another kind. `domain` is as for a Fence.
std::unique_ptr<fence::MarkStore> open_rbd_store(fence::MarkStore::Kind kind,
                                                 const std::string& path, uint32_t vm,
                                                 uint64_t domain);

// From now on, `call` comes after QEMU has opened an image, and before it reads or writes that.
// Null ends that.
void call_after_opening_rbd(void (*call)(const std::string& path));

// Whether that image has the VM's mark, or may have it under this or another name. It waits for
// Ceph.
bool may_have_rbd_mark(const std::string& path, uint32_t vm, uint64_t domain);

// A hash of the id that the image got as it was created, or 0. It does not wait for Ceph.
uint64_t identify_rbd_image(const std::string& path);

// Whether QEMU has that image open, and each of its handles can read it. It waits for Ceph. Some
// thread has to hold QEMU's big lock meanwhile.
bool can_read_rbd_image(const std::string& path);

bool has_rbd_images();

// Call it before _exit(). exit() calls it itself. It takes this QEMU's locks and reservations off
// its images, or the next VMM would wait for a lease to end. It waits for Ceph, for a few seconds.
void withdraw_from_rbd_images();
// From now on that does nothing: a guest's writes may be on their way, so the next VMM has to
// blocklist a QEMU that exits without closing its images.
void keep_rbd_locks_at_exit();

// Whether QEMU has closed an image since the last call.
bool has_closed_rbd_image();

}  // namespace pageferry::qemu
