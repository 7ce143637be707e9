#pragma once

// QEMU has no hook between its learning of an image's name and its first write there. So the
// adapter stands in for the C library's open64(), and passes each call on.
//
// With auto-read-only, QEMU opens an image again by its name whenever it lets go of it or takes it.
// If that name has come to stand for another file or for none, QEMU gets the file that it has open.
namespace pageferry::qemu {

// From now on, `call` comes before this thread opens any file for reading and writing, unless it
// does that itself. Null ends that.
void call_before_opening(void (*call)(const char* path));

}  // namespace pageferry::qemu
