#include "os/link_store.h"

#include <gmock/gmock.h>

#include "os/scratch_dir.h"

namespace pageferry {
namespace {

namespace fs = std::filesystem;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class LinkStoreTest : public testing::Test {
 protected:
  ScratchDir scratch_;
  const LinkStore store_{scratch_ / "store"};
};

TEST_F(LinkStoreTest, AnEntryIsALinkWhoseTargetIsTheText) {
  ASSERT_TRUE(store_.put("db", "old") && store_.put("db", "two\nlines") && store_.add_flag("db.x"));
  EXPECT_EQ(fs::read_symlink(scratch_ / "store/db"), "two\nlines");
  EXPECT_EQ(store_.get("db").known(), "two\nlines");
  EXPECT_TRUE(store_.get("db.x").is_found() && store_.is_own("db.x"));
  EXPECT_THAT(store_.names().value(), UnorderedElementsAre("db", "db.x"));
  ASSERT_TRUE(store_.remove("db") && store_.remove("db"));
  EXPECT_TRUE(store_.get("db").is_absent());
}

TEST_F(LinkStoreTest, ADraftThatACrashHasLeftIsNeitherListedNorInTheWay) {
  ASSERT_TRUE(store_.put("db", "old"));
  fs::create_symlink("draft", scratch_ / "store/.db.new");
  EXPECT_THAT(store_.names().value(), UnorderedElementsAre("db"));
  ASSERT_TRUE(store_.put("db", "new"));
  EXPECT_EQ(store_.get("db").known(), "new");
}

TEST_F(LinkStoreTest, OnlyAMissingFolderOrEntryCountsAsNone) {
  EXPECT_THAT(store_.names().value(), IsEmpty());
  EXPECT_TRUE(store_.get("db").is_absent());
  const LinkStore file(scratch_.write("file", ""));
  EXPECT_THAT(file.names().value(), IsEmpty());
  EXPECT_TRUE(file.get("db").is_absent());
  EXPECT_EQ(LinkStore(scratch_.path()).get("file").doubt().kind, Error::Kind::kInvalid);
  fs::create_symlink("loop", scratch_ / "loop");
  EXPECT_FALSE(LinkStore(scratch_ / "loop").names());
  EXPECT_TRUE(LinkStore(scratch_ / "loop").get("db").is_unknown());
}

TEST_F(LinkStoreTest, OthersMayReadOnlyAStoreThatIsMeantForThem) {
  auto others_rights = [&] {
    return fs::status(store_.folder()).permissions() & fs::perms::others_all;
  };
  ASSERT_TRUE(store_.put("db", "text"));
  EXPECT_EQ(others_rights(), fs::perms::none);
  ASSERT_TRUE(LinkStore(store_.folder(), LinkStore::Readers::kAll).put("db", "text"));
  EXPECT_EQ(others_rights(), fs::perms::others_read | fs::perms::others_exec);
}

}  // namespace
}  // namespace pageferry
