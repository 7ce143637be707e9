#include "vmm/departure.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <sstream>

#include "os/fd.h"
#include "vmm/socket.h"

namespace pageferry::vmm {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 4> kWords = {"lead", "fenced", "ask", "firm"};
constexpr size_t kMostBytes = 1024;

// The agent makes links, which need no room for data. One that has come from the disk is a file.
Result<std::optional<std::string>> read_text(const fs::path& file) {
  std::string text(kMostBytes, '\0');
  ssize_t size = ::readlink(file.c_str(), text.data(), text.size());
  if (size < 0 && errno == EINVAL) {
    Fd fd(::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
    size = fd ? ::read(fd.get(), text.data(), text.size()) : -1;
    // One that was cut short must not pass for a link of 17adea34.
    if (size >= 0) return text.substr(0, size) + '\n';
  }
  if (size >= 0) return text.substr(0, size);
  if (errno == ENOENT || errno == ENOTDIR) return std::nullopt;
  return fail_errno("reading {}", file.native());
}

}  // namespace

std::string Departure::text() const {
  std::string text = fmt::format("{} {} {}\n{} {}", bytes, address.empty() ? "-" : address, peer,
                                 kWords.at(std::to_underlying(refuses)), move);
  if (ticket != Ticket{} || began_unix_ms != 0) text += fmt::format(" {}", ticket.value);
  if (began_unix_ms != 0) text += fmt::format(" {}", began_unix_ms);
  return text;
}

Departure Departure::parse(const std::string& text) {
  Departure departure;
  std::istringstream words(text);
  std::string refuses;
  words >> departure.bytes >> departure.address;
  if (!std::getline(words.ignore(), departure.peer)) return {.peer = "another host"};
  if (departure.address == "-") departure.address.clear();
  // 17adea34 writes only the first line, and leaves it when the VM comes back.
  if (words.eof()) departure.refuses = Refuses::kIfItRuns;
  words >> refuses >> departure.move >> departure.ticket.value >> departure.began_unix_ms;
  if (const auto* word = std::ranges::find(kWords, refuses); word != kWords.end())
    departure.refuses = static_cast<Refuses>(word - kWords.begin());
  return departure;
}

fs::path Departure::folder_beside(const fs::path& socket) { return path_beside(socket, ".left"); }

Result<std::optional<Departure>> Departure::read(const fs::path& folder, const std::string& vm) {
  return PF_TRY(read_text(folder / vm)).transform(parse);
}

fence::Move Departure::move_of(const fs::path& socket, const std::string& vm) {
  const std::optional<Departure> left = read(folder_beside(socket), vm).value_or(std::nullopt);
  if (!left) return {};
  fence::Move move{.began_unix_ms = left->began_unix_ms};
  std::from_chars(left->move.data(), left->move.data() + left->move.size(), move.id, 16);
  return move;
}

}  // namespace pageferry::vmm
