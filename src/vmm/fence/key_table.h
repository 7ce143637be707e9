#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace pageferry::fence {

// A VM's entries in a mark, and its lock, go by a key: the hash of its name. A domain can change
// its name, so an image also keeps this table of the key that each UUID first had there. A domain
// that was never renamed thus has the key that every release expects.
class KeyTable {
 public:
  static constexpr char kAttribute[] = "user.pageferry.keys";  // Of a file.
  static constexpr size_t kMostBytes = 256;

  // Bytes that are no table give an empty one.
  explicit KeyTable(std::string_view bytes);
  // These are its bytes on storage, which every release has to read.
  std::string bytes() const;

  // Returns the key of the domain with that hash of its UUID, and enters it if it is new.
  uint32_t enter(uint64_t domain, uint32_t key_of_name);

 private:
  struct Row {
    uint32_t id = 0;  // The lower half of a UUID's hash, or the key of a name.
    uint32_t key = 0;
  };

  const Row* find(uint32_t id) const;
  void add_if_missing(Row row);

  std::vector<Row> rows_;  // The oldest first.
};

}  // namespace pageferry::fence
