#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "vmm/fence/rbd_mark.h"

namespace pageferry::qemu {

// A function of the librbd that QEMU has loaded, or of its librados. It is null if there is none.
// The adapter links neither, so it also works in a QEMU without them.
void* find_in_librbd(const char* name);

// An RBD image that QEMU has open. It works through QEMU's connection, and so with QEMU's rights.
// Any thread may use it.
class RbdImage final : public fence::RbdHeader {
 public:
  // Takes librbd's handles of a pool and of an image in it. It does not wait for Ceph.
  RbdImage(void* pool, void* image);
  ~RbdImage() override;

  // As rbd_path() gives it.
  const std::string& path() const { return path_; }
  // Fails with kNotFound if the image can keep no mark.
  Result<> check() const { return usable_; }
  // It differs from image to image, outlives a rename or a copy of the pool, and is never 0.
  uint64_t identity() const;
  // Whether QEMU's client can reach the image's first object. QEMU must not close it meanwhile.
  bool is_readable() const;
  // Call it before QEMU closes the image, or exits. It waits for a call that is under way, and
  // later ones fail.
  void close();

  fence::RbdClient own_client() const override { return client_; }
  uint64_t origin() const override { return origin_; }
  Result<fence::RbdStrings> get(const fence::RbdStrings& keys) override;
  Result<bool> replace(const fence::RbdStrings& keys, const fence::RbdStrings& before,
                       const fence::RbdStrings& after) override;
  void call_at_close(const std::string& key, std::function<void(RbdHeader&)> step) override;
  Result<std::set<uint64_t>> keep_watching() override;
  Result<Presence> call(uint64_t client) override;
  Result<Duration> blocklist(const fence::RbdClient& client) override;

 private:
  struct Library;

  Result<> identify();
  // Runs `operation`, which returns 0 or minus an errno, on the pool.
  Result<> use(const char* step, const std::function<int(void* pool)>& operation);
  int reconnect();
  int watch();
  void stop_watching();
  std::string list_blocklist(void* cluster) const;

  const std::unique_ptr<Library> library_;
  void* const qemus_pool_;
  void* const image_;
  std::string path_, space_, header_;
  fence::RbdClient client_;
  uint64_t origin_ = 0;
  Result<> usable_;

  // It covers the rest. The thread that closes the image keeps it through its own last calls, so
  // that no other can take the lock again after those.
  std::recursive_mutex mutex_;
  void* pool_;                   // Null once the image is closed.
  void* own_cluster_ = nullptr;  // See reconnect().
  uint64_t own_watch_ = 0;       // See keep_watching().
  std::map<std::string, std::function<void(RbdHeader&)>> at_close_;
};

}  // namespace pageferry::qemu
