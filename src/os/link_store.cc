#include "os/link_store.h"

#include <dirent.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdio>
#include <memory>

#include "os/fd.h"

namespace pageferry {
namespace {

namespace fs = std::filesystem;

std::unexpected<Error> fail_at(const char* step, const fs::path& file) {
  using enum Error::Kind;
  const Error::Kind kind = errno == EINVAL ? kInvalid : kFailed;
  return std::unexpected(Error{kind, fail_errno("{} {}", step, file.native()).error().message});
}

}  // namespace

Result<> LinkStore::put(const std::string& name, const std::string& text) const {
  const fs::path link = folder_ / name, draft = folder_ / fmt::format(".{}.new", name);
  ::mkdir(folder_.c_str(), S_IRWXU);
  ::unlink(draft.c_str());
  if ((readers_ == Readers::kAll && ::chmod(folder_.c_str(), 0755) != 0) ||
      ::symlink(text.c_str(), draft.c_str()) != 0 || ::rename(draft.c_str(), link.c_str()) != 0)
    return fail_errno("making {}", link.native());
  return {};
}

Result<> LinkStore::add_flag(const std::string& name) const {
  const fs::path link = folder_ / name;
  if (::symlink("-", link.c_str()) == 0 || errno == EEXIST) return {};
  return fail_errno("making {}", link.native());
}

Result<> LinkStore::remove(const std::string& name) const {
  const fs::path link = folder_ / name;
  if (::unlink(link.c_str()) == 0 || errno == ENOENT) return {};
  return fail_errno("removing {}", link.native());
}

Result<> LinkStore::rename(const std::string& name, const std::string& new_name) const {
  const fs::path link = folder_ / new_name;
  if (::rename((folder_ / name).c_str(), link.c_str()) == 0) return {};
  return fail_errno("making {}", link.native());
}

Lookup<std::string> LinkStore::get(const std::string& name) const {
  const fs::path link = folder_ / name;
  std::array<char, PATH_MAX> text;
  const ssize_t size = ::readlink(link.c_str(), text.data(), text.size());
  if (size >= 0) return std::string(text.data(), size);
  if (errno == ENOENT || errno == ENOTDIR) return std::nullopt;
  return fail_at("reading", link);
}

bool LinkStore::is_own(const std::string& name) const {
  struct stat link{};
  return ::lstat((folder_ / name).c_str(), &link) == 0 && link.st_uid == ::geteuid();
}

Result<std::vector<std::string>> LinkStore::names() const {
  auto close = [](DIR* open) { ::closedir(open); };
  const std::unique_ptr<DIR, decltype(close)> stream(::opendir(folder_.c_str()));
  std::vector<std::string> names;
  if (!stream && (errno == ENOENT || errno == ENOTDIR)) return names;
  while (stream) {
    errno = 0;
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has this stream.
    const dirent* entry = ::readdir(stream.get());
    if (entry == nullptr && errno == 0) return names;
    if (entry == nullptr) break;
    if (entry->d_name[0] != '.') names.emplace_back(entry->d_name);
  }
  return fail_at("reading", folder_);
}

}  // namespace pageferry
