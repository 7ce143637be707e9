#include "vmm/fence/left_image.h"

#include <system_error>
#include <tuple>

#include "os/library_thread.h"
#include "vmm/fence/mark_file.h"

namespace pageferry::fence {
namespace {

Result<> write_left(MarkFile& image, uint32_t vm, uint32_t copies) {
  PF_TRY(image.lock(vm, /*beside_a_reader=*/true));
  const MarkStore::Turn turn = PF_TRY(image.await_turn());
  Mark mark = PF_TRY(image.read());
  if (mark.count_copies(vm) != copies) return {};  // The VM has come back to the image.
  mark.note_left(vm);
  return image.write(mark);
}

}  // namespace

void mark_as_left(const std::string& path, uint32_t vm, const Mark& last_seen) {
  const uint32_t copies = last_seen.count_copies(vm);
  if (copies == 0) return;  // A base that the VM has never run on is not even opened.
  auto body = [=] {
    retry_if_short([&] {
      MarkFile image(MarkStore::Kind::kImage, path);
      std::ignore = write_left(image, vm, copies);
      image.unlock();
    });
  };
  try {
    start_library_thread("pf-left", body).detach();
  } catch (const std::system_error&) {
    return;  // The image keeps its old mark, as if its storage had failed.
  }
}

}  // namespace pageferry::fence
