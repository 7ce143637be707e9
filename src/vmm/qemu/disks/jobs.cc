#include "vmm/qemu/disks/jobs.h"

#include "vmm/qemu/hooks/exports.h"

namespace pageferry::qemu {
namespace {

struct Job;

struct Functions {
  Linker link;
  void (*lock)() = link("job_lock");
  void (*unlock)() = link("job_unlock");
  Job* (*next)(Job*) = link("job_next_locked");
  void (*pause)(Job*, QemuError**) = link("job_user_pause_locked");
  void* (*list_exports)(QemuError**) = link("qmp_query_block_exports");
  void (*free_exports)(void*) = link("qapi_free_BlockExportInfoList");
  void (*close_exports)() = link("blk_exp_close_all");
};

const Functions& qemu() {
  static const Functions functions;
  return functions;
}

}  // namespace

bool may_have_jobs_or_exports() {
  if (!qemu().link.check()) return true;
  void* exports = qemu().list_exports(nullptr);
  qemu().lock();
  const bool has_any = exports != nullptr || qemu().next(nullptr) != nullptr;
  qemu().unlock();
  qemu().free_exports(exports);
  return has_any;
}

void pause_jobs_and_close_exports() {
  if (!qemu().link.check()) return;
  qemu().lock();
  for (Job* job = qemu().next(nullptr); job != nullptr; job = qemu().next(job))
    qemu().pause(job, nullptr);
  qemu().unlock();
  qemu().close_exports();
}

}  // namespace pageferry::qemu
