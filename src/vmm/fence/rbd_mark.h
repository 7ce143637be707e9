#pragma once

#include <array>
#include <functional>
#include <memory>
#include <string>

#include "base/units.h"
#include "vmm/fence/mark_store.h"

namespace pageferry::fence {

// The header object of an RBD image that this process has open, and therefore watches. Each call
// that returns a Result waits for as long as Ceph does.
class RbdHeader {
 public:
  virtual ~RbdHeader() = default;

  struct Client {
    uint64_t id = 0;  // 0 stands for nobody.
    std::array<char, 120> address{};
  };
  // The client through which this process writes to the image.
  virtual Client own_client() const = 0;
  // It differs from image to image, and is never 0.
  virtual uint64_t identity() const = 0;

  // The value is empty if there is no such key.
  virtual Result<std::string> get(const std::string& key) = 0;
  // Sets the key if it has the value `before`, and returns whether it had.
  virtual Result<bool> replace(const std::string& key, const std::string& before,
                               const std::string& after) = 0;
  // Has replace() called once just before the image is closed. It cancels the last such order.
  virtual void replace_at_close(std::string key, std::string before, std::string after) = 0;

  // A client is silent from its death until Ceph drops its watch, 30 s later by default.
  enum class Presence : uint8_t { kAnswers, kSilent, kGone };
  virtual Result<Presence> call(uint64_t client) = 0;
  // Once this returns, no write of that client lands after one of ours.
  virtual Result<> blocklist(const Client& client) = 0;
};

// A VM's mark and lock in an RBD image. Both are in one value of the header, which clones and
// copies do not get, and each change to it is a compare-and-swap. The lock is the id of a Ceph
// client, and counts for as long as that client watches the header. So its lease is the one that
// librbd renews. Each VM has its own key, so VMs that share an image never wait for each other.
class RbdMark final : public MarkStore {
 public:
  // Returns the image that has the path at the moment. Any thread may call it, and it does not
  // wait.
  using FindHeader = std::function<Result<std::shared_ptr<RbdHeader>>()>;

  // A holder that has just stopped its guest lets go in the background.
  static constexpr Duration kPatienceForLock = 1s;

  RbdMark(Kind kind, std::string path, uint32_t vm, FindHeader find,
          Duration patience_for_lock = kPatienceForLock);

  static std::string key_of(uint32_t vm);

  bool is_file() const override { return false; }
  uint64_t identity() const override;
  // While the lock is held, lock() and read() answer from what this call has read or the last
  // change has written, without asking Ceph.
  Result<> probe() override { return refresh(); }
  // These two wait until a silent holder answers, or its lease ends.
  Result<Look> look(uint32_t vm) override;
  Result<> lock(uint32_t vm, bool beside_a_reader) override;
  void unlock() override;
  bool is_open() const override { return is_locked_; }
  void reserve(uint32_t vm) override;
  void end_reservation() override;
  Result<Mark> read() override { return record().mark; }
  Result<> write(const Mark& mark) override;
  // Blocklists the holder whose lease had ended, as librbd does when it breaks its own lock.
  Result<> flush() override;
  bool is_reserved(uint32_t vm) override;
  Result<> check_is_sound() const override { return locking_; }

 private:
  // These are its bytes in Ceph, which every release has to read.
  struct Record {
    Mark mark;
    RbdHeader::Client holder;
    uint64_t reserver = 0;
  };

  Record record() const;
  Record without_own_lock(Record record) const;
  Result<> refresh();
  Result<bool> replace(const Record& record);
  Result<> change(const std::function<Record(Record)>& how);
  Result<bool> is_held_by_another();
  Result<bool> is_alive(uint64_t client);

  const uint32_t vm_;
  const std::string key_;
  const FindHeader find_;
  const Duration patience_for_lock_;
  std::shared_ptr<RbdHeader> header_;  // As of the last refresh(), like the next two.
  RbdHeader::Client own_;
  std::string value_;
  bool is_value_known_ = false;  // No call has failed since it was read or written.
  bool is_locked_ = false;
  bool has_just_locked_ = false;
  RbdHeader::Client lapsed_;  // A holder whose lease has ended, and who is not blocklisted.
  Result<> locking_;
};

}  // namespace pageferry::fence
