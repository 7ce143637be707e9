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
  static constexpr size_t kMostBytes = 384;

  // Bytes that are no table give an empty one.
  explicit KeyTable(std::string_view bytes);
  // These are its bytes on storage, which every release has to read.
  std::string bytes() const;

  struct Keys {
    uint32_t key = 0;
    // Another domain had the name first, and has kept its key.
    bool name_is_taken = false;
  };
  // Enters the domain with that hash of its UUID under its present name.
  Keys enter(uint64_t domain, uint32_t key_of_name);

 private:
  struct Row {
    uint32_t domain = 0;  // The lower half of the hash.
    uint32_t key = 0;
    uint32_t key_of_name = 0;  // The latest.
  };

  std::vector<Row> rows_;  // The oldest first.
};

}  // namespace pageferry::fence
