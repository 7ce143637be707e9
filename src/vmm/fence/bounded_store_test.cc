#include "vmm/fence/bounded_store.h"

#include <gmock/gmock.h>

#include <future>

#include "os/scratch_dir.h"

namespace pageferry::fence {
namespace {

using testing::HasSubstr;

struct Storage {
  std::promise<void> recover;
  std::shared_future<void> has_recovered = recover.get_future();
  std::promise<void> hang;
  std::atomic<bool> is_locked = false;
  std::atomic<int> writes = 0;
};

// Its lock() hangs until the storage recovers.
class HangingStore final : public MarkStore {
 public:
  HangingStore(std::string path, std::shared_ptr<Storage> storage)
      : MarkStore(Kind::kOwnFile, std::move(path)), storage_(std::move(storage)) {}

  Result<> lock(uint32_t, bool) override {
    storage_->hang.set_value();
    storage_->has_recovered.wait();
    storage_->is_locked = true;
    return {};
  }
  void unlock() override { storage_->is_locked = false; }
  Result<> write(const Mark&) override {
    ++storage_->writes;
    return {};
  }

  bool is_file() const override { return true; }
  uint64_t identity() const override { return 0; }
  Result<> probe() override { return {}; }
  Result<Look> look(uint32_t) override { return {}; }
  bool is_open() const override { return storage_->is_locked; }
  void reserve(uint32_t) override {}
  void end_reservation() override {}
  Result<Mark> read() override { return {}; }
  Result<> flush() override { return {}; }
  bool is_reserved(uint32_t) override { return false; }
  Result<> check_is_sound() const override { return {}; }

 private:
  std::shared_ptr<Storage> storage_;
};

class BoundedStoreTest : public testing::Test {
 protected:
  // Returns the error of a lock() that the storage has begun.
  Error fail_to_lock() {
    const std::future<void> hangs = storage_->hang.get_future();
    for (;;) {
      const Result<> locked = store_->lock(1, false);
      if (hangs.wait_for(100ms) == std::future_status::ready) return locked.error();
    }
  }

  void open(const std::string& path) {
    store_.emplace(std::make_unique<HangingStore>(path, storage_),
                   Patience{.at_first = 20ms, .for_a_new_file = 10ms});
  }

  void TearDown() override { recover(); }

  void recover() {
    if (!std::exchange(has_recovered_, true)) storage_->recover.set_value();
    while (!store_->probe()) continue;
  }

  ScratchDir directory_;
  std::shared_ptr<Storage> storage_ = std::make_shared<Storage>();
  std::optional<BoundedStore> store_;
  bool has_recovered_ = false;
};

TEST_F(BoundedStoreTest, ACallToStorageThatHangsFails) {
  open(directory_.write("db", ""));
  const Error error = fail_to_lock();
  EXPECT_EQ(error.kind, Error::Kind::kFailed);
  EXPECT_THAT(error.message, HasSubstr("/db has not answered for"));
}

TEST_F(BoundedStoreTest, ALateLockIsReleasedAndAWriteThatNeverBeganIsDropped) {
  open(directory_.write("db", ""));
  fail_to_lock();
  EXPECT_FALSE(store_->write(Mark()));
  store_->unlock();
  recover();
  EXPECT_FALSE(storage_->is_locked);
  EXPECT_EQ(storage_->writes, 0);
}

TEST_F(BoundedStoreTest, AFileThatIsSlowToBeMadeIsPassedOverOnlyIfThatIsAllowed) {
  open(directory_.path() / "db");
  EXPECT_EQ(fail_to_lock().kind, Error::Kind::kFailed);
  store_->may_go_without(true);
  EXPECT_EQ(store_->probe().error().kind, Error::Kind::kNotFound);
}

TEST_F(BoundedStoreTest, AFileThatExistsIsNeverPassedOver) {
  open(directory_.write("db", ""));
  store_->may_go_without(true);
  EXPECT_EQ(fail_to_lock().kind, Error::Kind::kFailed);
}

}  // namespace
}  // namespace pageferry::fence
