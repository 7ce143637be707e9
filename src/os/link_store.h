#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/lookup.h"

namespace pageferry {

// Short texts by name in one folder, each as the target of a symbolic link. A link holds its text
// from the moment that it exists, and needs neither a descriptor nor a page of a full /run. Nothing
// is flushed. Several threads or processes may use a folder, if no two write one name at once.
//
// A folder that is missing, or is something else, has no entries. An error is kInvalid if an entry
// is no link.
class LinkStore {
 public:
  enum class Readers : bool { kOwner, kAll };

  explicit LinkStore(std::filesystem::path folder, Readers readers = Readers::kOwner)
      : folder_(std::move(folder)), readers_(readers) {}

  const std::filesystem::path& folder() const { return folder_; }

  // Replaces the entry in one step, and makes the folder if that is missing.
  Result<> put(const std::string& name, const std::string& text) const;
  // Adds an entry without a text to a folder that exists. It leaves one that is there alone.
  Result<> add_flag(const std::string& name) const;
  // Needs no free inode, unlike the two above.
  Result<> rename(const std::string& name, const std::string& new_name) const;
  // It succeeds if there is no such entry.
  Result<> remove(const std::string& name) const;

  Lookup<std::string> get(const std::string& name) const;
  // Whether this process's user has made the entry.
  bool is_own(const std::string& name) const;
  // Leaves out the names that begin with a dot, as those of put()'s drafts do.
  Result<std::vector<std::string>> names() const;

 private:
  const std::filesystem::path folder_;
  const Readers readers_;
};

}  // namespace pageferry
