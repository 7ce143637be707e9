#pragma once

// Block jobs and exports go on writing the disks while the guest stands still. These need the big
// lock.
namespace pageferry::qemu {

// True also if this QEMU cannot be asked.
bool may_have_jobs_or_exports();
// `job-resume` undoes the first. Even a backup writes the VM's disk, if that copies on read.
void pause_jobs_and_close_exports();

}  // namespace pageferry::qemu
