#include "vmm/fence/left_image.h"

#include <system_error>
#include <thread>

#include "base/units.h"
#include "os/library_thread.h"

namespace pageferry::fence {
namespace {

// The store that had the image before may still be letting go of this process's lock.
constexpr int kMostTries = 3;
constexpr Duration kBetweenTries = 2s;

std::optional<Copy> latest_copy(const Mark& mark, uint32_t vm) {
  const Mark copies = mark.only_copies();
  const Mark::Entry* entry = copies.latest(vm);
  if (entry == nullptr) return {};
  return Copy{.number = entry->copy.number};
}

Result<> write_left(MarkStore& image, uint32_t vm, Copy last) {
  PF_TRY(image.lock(vm, /*beside_a_reader=*/true));
  const MarkStore::Turn turn = PF_TRY(image.await_turn());
  Mark mark = PF_TRY(image.read());
  // The VM has come back to the image, or another image has this path.
  if (latest_copy(mark, vm) != last) return {};
  mark.note_left(vm);
  return image.write(mark);
}

// Returns whether a later try could do better. Nothing reaches an RBD image once it is closed, and
// a manager that has taken a file away does not give it back.
bool try_to_write_left(MarkStore& image, uint32_t vm, Copy last) {
  using enum Error::Kind;
  Result<> written;
  for (int tries = 0; tries < kMostTries; ++tries) {
    written = write_left(image, vm, last);
    if (written || written.error().kind != kPending) break;
  }
  image.unlock();
  return !written && image.is_file() && written.error().kind != kRefused &&
         written.error().kind != kInvalid;
}

}  // namespace

std::shared_future<void> mark_as_left(std::shared_ptr<MarkStore> image, uint32_t vm,
                                      const Mark& last_seen) {
  // To destroy it unfulfilled makes the result ready too.
  const auto tried = std::make_shared<std::promise<void>>();
  std::shared_future<void> result = tried->get_future();
  const std::optional<Copy> last = latest_copy(last_seen, vm);
  if (!last) return result;  // A base that the VM has never run on is not even opened.
  auto body = [image = std::move(image), vm, last = *last, tried] {
    auto must_try_again = [&] {
      return retry_if_short([&] { return try_to_write_left(*image, vm, last); });
    };
    bool is_owed = must_try_again();
    tried->set_value();
    for (; is_owed; is_owed = must_try_again()) std::this_thread::sleep_for(kBetweenTries);
  };
  try {
    start_library_thread("pf-left", body).detach();
  } catch (const std::system_error&) {
    return result;  // The image keeps its old mark, as if its storage had failed.
  }
  return result;
}

}  // namespace pageferry::fence
