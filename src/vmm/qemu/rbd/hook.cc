#include "vmm/qemu/rbd/hook.h"

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <future>
#include <vector>

#include "base/synchronized.h"
#include "os/side_by_side.h"
#include "vmm/fence/domain_store.h"
#include "vmm/fence/name_table.h"
#include "vmm/qemu/hooks/safety.h"
#include "vmm/qemu/rbd/image.h"

namespace pageferry::qemu {
namespace {

constexpr Duration kPatienceAtExit = 5s;

struct OpenImage {
  void* handle;
  std::shared_ptr<RbdImage> image;
};
using OpenImages = std::vector<OpenImage>;

// The oldest first. Threads may use it while QEMU exits.
Synchronized<OpenImages>& open_images() {
  static auto* const images = new Synchronized<OpenImages>;
  return *images;
}

std::atomic<void (*)(const std::string&)> after_opening = nullptr;
std::atomic<bool> has_closed = false;
std::atomic<bool> has_run = false;

// An image has no path if the library is too old to tell it.
Result<std::shared_ptr<RbdImage>> find_image(const std::string& path) {
  return open_images().with([&](OpenImages& all) -> Result<std::shared_ptr<RbdImage>> {
    for (const auto& [_, image] : all) {
      if (image->path() != path && !image->path().empty()) continue;
      PF_TRY(image->check());
      return image;
    }
    return fail(Error::Kind::kNotFound, "{} is a snapshot, or QEMU has closed it", path);
  });
}

class LastNameInRbd final : public fence::LastName {
 public:
  LastNameInRbd(std::string path, uint64_t domain) : path_(std::move(path)), domain_(domain) {}

  Lookup<fence::LastRun> find() override {
    const std::shared_ptr<RbdImage> image = PF_TRY(find_image(path_));
    const fence::RbdStrings values = PF_TRY(image->get(keys_));
    const auto run = fence::NameTable(values.mark).last_run_of(domain_);
    if (!run) return std::nullopt;
    return fence::LastRun{{path_, run->key}, run->stamp};
  }

  Result<> note_run(const fence::LastRun& run) override {
    const std::shared_ptr<RbdImage> image = PF_TRY(find_image(path_));
    for (;;) {
      const fence::RbdStrings before = PF_TRY(image->get(keys_));
      fence::NameTable table(before.mark);
      table.note_run(domain_, {run.home.key, run.stamp});
      if (PF_TRY(image->replace(keys_, before, {table.bytes(), before.clients}))) return {};
    }
  }

 private:
  // The second stays empty.
  const fence::RbdStrings keys_{"pageferry.names", "pageferry.names.unused"};
  const std::string path_;
  const uint64_t domain_;
};

}  // namespace

std::unique_ptr<fence::MarkStore> open_rbd_store(fence::MarkStore::Kind kind,
                                                 const std::string& path, uint32_t vm,
                                                 uint64_t domain) {
  if (!path.starts_with("rbd:")) return nullptr;
  auto open = [kind, path](const fence::Home& home) {
    return std::make_unique<fence::RbdMark>(kind, path, home.key,
                                            [path] { return find_image(path); });
  };
  if (domain == 0 || kind != fence::MarkStore::Kind::kImage) return open({path, vm});
  return std::make_unique<fence::DomainStore>(kind, fence::Home{path, vm},
                                              std::make_unique<LastNameInRbd>(path, domain), open);
}

void call_after_opening_rbd(void (*call)(const std::string& path)) { after_opening = call; }

bool may_have_rbd_mark(const std::string& path, uint32_t vm, uint64_t domain) {
  const Result<std::shared_ptr<RbdImage>> image = find_image(path);
  if (!image) return false;
  return (*image)->get(fence::RbdRecord::keys_of(vm)) != fence::RbdStrings() ||
         (domain != 0 && !LastNameInRbd(path, domain).find().is_absent());
}

uint64_t identify_rbd_image(const std::string& path) {
  const Result<std::shared_ptr<RbdImage>> image = find_image(path);
  return image ? (*image)->identity() : 0;
}

bool can_read_rbd_image(const std::string& path) {
  OpenImages images = open_images().load();
  std::erase_if(images, [&](const OpenImage& one) { return one.image->path() != path; });
  return !images.empty() && std::ranges::all_of(images, &RbdImage::is_readable, &OpenImage::image);
}

bool has_rbd_images() { return !open_images().load().empty(); }

void withdraw_from_rbd_images() {
  MemoryPatience patience;
  const OpenImages images = open_images().load();
  if (images.empty() || has_run) return;
  std::promise<void> done;
  const std::future<void> all_done = done.get_future();
  auto close_all = [images, done = std::move(done)]() mutable {
    run_side_by_side(images.size(), [&](size_t index) { images[index].image->close(); });
    done.set_value();
  };
  if (start_thread("pf-fence", std::move(close_all))) all_done.wait_for(kPatienceAtExit);
}

void keep_rbd_locks_at_exit() { has_run = true; }

bool has_closed_rbd_image() { return has_closed.exchange(false); }

extern "C" [[gnu::visibility("default")]] int rbd_open(void* pool, const char* name, void** handle,
                                                       const char* snapshot) {
  static auto* const next = reinterpret_cast<decltype(&rbd_open)>(find_in_librbd("rbd_open"));
  const int status = next != nullptr ? next(pool, name, handle, snapshot) : -ENOSYS;
  if (status < 0 || (snapshot != nullptr && *snapshot != '\0')) return status;
  MemoryPatience patience;
  auto image = std::make_shared<RbdImage>(pool, *handle);
  open_images().with([&](OpenImages& all) { all.emplace_back(*handle, image); });
  // A QEMU that fails to start closes no image. This runs before the destructors of Ceph's globals.
  [[maybe_unused]] static const int at_exit = std::atexit(withdraw_from_rbd_images);
  if (auto* call = after_opening.load(); call != nullptr && image->check()) call(image->path());
  return status;
}

extern "C" [[gnu::visibility("default")]] int rbd_close(void* handle) {
  static auto* const next = reinterpret_cast<decltype(&rbd_close)>(find_in_librbd("rbd_close"));
  {
    MemoryPatience patience;
    std::shared_ptr<RbdImage> image;
    open_images().with([&](OpenImages& all) {
      const auto found = std::ranges::find(all, handle, &OpenImage::handle);
      if (found == all.end()) return;
      image = std::move(found->image);
      all.erase(found);
    });
    if (image) image->close();
    has_closed = true;
  }
  return next != nullptr ? next(handle) : -ENOSYS;
}

}  // namespace pageferry::qemu
