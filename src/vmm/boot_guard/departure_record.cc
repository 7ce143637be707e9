#include "vmm/boot_guard/departure_record.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>

#include "os/fd.h"
#include "os/link_store.h"
#include "vmm/boot_guard/unheard_departure.h"
#include "vmm/socket.h"

namespace pageferry::vmm::departure_record {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostBytes = 1024;

// The agent makes links, which need no room for data. One that has come from the disk is a file.
Lookup<std::string> read_text(const fs::path& folder, const std::string& entry) {
  Lookup<std::string> link = LinkStore(folder).get(entry);
  if (!link.is_unknown() || link.doubt().kind != Error::Kind::kInvalid) return link;
  const fs::path file = folder / entry;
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

// No VM's name has that sign.
std::string entry_aside(const std::string& vm, Ticket ticket) {
  return fmt::format("{}@{:016x}", vm, ticket.value);
}

std::string vm_of(const std::string& entry) { return entry.substr(0, entry.find('@')); }

Lookup<Departure> read(const fs::path& folder, const std::string& entry) {
  const std::optional<std::string> text = PF_TRY(read_text(folder, entry).known());
  if (!text) return std::nullopt;
  return Departure::parse(*text);
}

Lookup<Filed> find(const fs::path& folder, DomainId domain) {
  const std::string vm(domain.vm);
  const Ticket ticket{domain.ticket};
  const std::optional<Departure> named = PF_TRY(read(folder, vm).known());
  if (named && named->ticket == ticket) return Filed{vm, *named};
  if (ticket == Ticket{}) return std::nullopt;
  for (const std::string& entry : PF_TRY(LinkStore(folder).names())) {
    if (UnheardDeparture::is_entry(entry)) continue;
    const std::optional<Departure> other = PF_TRY(read(folder, entry).known());
    if (other && domain.is_same_domain({vm_of(entry), other->ticket.value}))
      return Filed{entry, *other};
  }
  return std::nullopt;
}

fence::Move move_of(const Departure& departure) {
  fence::Move move{.began_unix_ms = departure.began_unix_ms};
  std::from_chars(departure.move.data(), departure.move.data() + departure.move.size(), move.id,
                  16);
  return move;
}

Result<fence::Move> move_of(const fs::path& socket, const std::string& vm) {
  const std::optional<Departure> left = PF_TRY(read(folder_beside(socket), vm).known());
  return left ? move_of(*left) : fence::Move();
}

}  // namespace pageferry::vmm::departure_record
