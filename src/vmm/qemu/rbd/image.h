#pragma once

#include <memory>
#include <string>

#include "base/mutex.h"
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
  // Reads its first sector as QEMU would. QEMU must not close the image meanwhile.
  bool is_readable() const;
  // Call it before QEMU closes the image. It waits for a call that is under way, and later ones
  // fail.
  void close();

  Client own_client() const override { return client_; }
  uint64_t identity() const override;
  Result<std::string> get(const std::string& key) override;
  Result<bool> replace(const std::string& key, const std::string& before,
                       const std::string& after) override;
  void replace_at_close(std::string key, std::string before, std::string after) override;
  Result<Presence> call(uint64_t client) override;
  Result<> blocklist(const Client& client) override;

 private:
  struct Library;

  Result<> identify(void* pool, void* image);
  // Runs `operation`, which returns 0 or minus an errno, on the pool.
  Result<> use(const char* step, const std::function<int(void* pool)>& operation);
  int reconnect() PF_REQUIRES(mutex_);

  const std::unique_ptr<Library> library_;
  void* const image_;
  std::string path_, space_, header_;
  Client client_;
  Result<> usable_;

  CheckedMutex mutex_;
  void* pool_ PF_GUARDED_BY(mutex_);                   // Null once the image is closed.
  void* own_cluster_ PF_GUARDED_BY(mutex_) = nullptr;  // See reconnect().
  std::array<std::string, 3> at_close_ PF_GUARDED_BY(mutex_);
};

}  // namespace pageferry::qemu
