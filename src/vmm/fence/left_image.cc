#include "vmm/fence/left_image.h"

#include <system_error>

#include "os/library_thread.h"

namespace pageferry::fence {
namespace {

// The store that had the image before may still be letting go of this process's lock.
constexpr int kMostTries = 3;

Result<> write_left(MarkStore& image, uint32_t vm, uint32_t copies) {
  PF_TRY(image.lock(vm, /*beside_a_reader=*/true));
  const MarkStore::Turn turn = PF_TRY(image.await_turn());
  Mark mark = PF_TRY(image.read());
  if (mark.count_copies(vm) != copies) return {};  // The VM has come back to the image.
  mark.note_left(vm);
  return image.write(mark);
}

}  // namespace

std::shared_future<void> mark_as_left(std::shared_ptr<MarkStore> image, uint32_t vm,
                                      const Mark& last_seen) {
  // To destroy it unfulfilled makes the result ready too.
  const auto tried = std::make_shared<std::promise<void>>();
  std::shared_future<void> result = tried->get_future();
  const uint32_t copies = last_seen.count_copies(vm);
  if (copies == 0) return result;  // A base that the VM has never run on is not even opened.
  auto body = [image = std::move(image), vm, copies, tried] {
    retry_if_short([&] {
      for (int tries = 0; tries < kMostTries; ++tries) {
        const Result<> written = write_left(*image, vm, copies);
        if (written || written.error().kind != Error::Kind::kPending) break;
      }
      image->unlock();
    });
    tried->set_value();
  };
  try {
    start_library_thread("pf-left", body).detach();
  } catch (const std::system_error&) {
    return result;  // The image keeps its old mark, as if its storage had failed.
  }
  return result;
}

}  // namespace pageferry::fence
