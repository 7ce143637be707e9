#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace pageferry::fence {

// A VM's entries in a mark, and its lock, go by a key: the hash of its name. A domain can change
// its name, so an image also keeps this table of the key under which each UUID last ran there.
class NameTable {
 public:
  static constexpr char kAttribute[] = "user.pageferry.names";  // Of a file.
  static constexpr size_t kMostBytes = 384;

  struct Run {
    uint32_t key = 0;
    // On a disk that VMs share, Mark::entry_stamp() of that key as the domain left it, and else 0.
    uint32_t stamp = 0;

    bool operator==(const Run&) const = default;
  };

  // Bytes that are no table give an empty one.
  explicit NameTable(std::string_view bytes);
  // These are its bytes on storage, which every release has to read.
  std::string bytes() const;

  // The last run of the domain with that hash of its UUID. There is none if another domain has run
  // under that key since, which has had its lock and has made its copies stale.
  std::optional<Run> last_run_of(uint64_t domain) const;
  void note_run(uint64_t domain, Run run);

 private:
  struct Row {
    uint32_t domain = 0;  // The lower half of the hash.
    Run run;
  };

  std::vector<Row> rows_;  // The oldest first.
};

}  // namespace pageferry::fence
