#include "vmm/boot_guard/departure_record.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>

#include "os/fd.h"
#include "os/link_store.h"
#include "vmm/socket.h"

namespace pageferry::vmm::departure_record {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostBytes = 1024;

// The agent makes links, which need no room for data. One that has come from the disk is a file.
Result<std::optional<std::string>> read_text(const fs::path& folder, const std::string& vm) {
  Result<std::optional<std::string>> link = LinkStore(folder).get(vm);
  if (!link && link.error().kind == Error::Kind::kNotFound) return std::nullopt;
  if (link || link.error().kind != Error::Kind::kInvalid) return link;
  const fs::path file = folder / vm;
  std::string text(kMostBytes, '\0');
  const Fd fd(::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  const ssize_t size = fd ? ::read(fd.get(), text.data(), text.size()) : -1;
  // One that was cut short must not pass for a link of 17adea34.
  if (size >= 0) return text.substr(0, size) + '\n';
  if (errno == ENOENT) return std::nullopt;
  return fail_errno("reading {}", file.native());
}

}  // namespace

fs::path folder_beside(const fs::path& socket) { return path_beside(socket, ".left"); }

Result<std::optional<Departure>> read(const fs::path& folder, const std::string& vm) {
  return PF_TRY(read_text(folder, vm)).transform(Departure::parse);
}

fence::Move move_of(const fs::path& socket, const std::string& vm) {
  const std::optional<Departure> left = read(folder_beside(socket), vm).value_or(std::nullopt);
  if (!left) return {};
  fence::Move move{.began_unix_ms = left->began_unix_ms};
  std::from_chars(left->move.data(), left->move.data() + left->move.size(), move.id, 16);
  return move;
}

}  // namespace pageferry::vmm::departure_record
