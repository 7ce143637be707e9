#include "vmm/boot_guard/rule/departure.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <sstream>
#include <utility>

namespace pageferry::vmm {
namespace {

constexpr std::array<std::string_view, 4> kWords = {"lead", "fenced", "ask", "firm"};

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

}  // namespace pageferry::vmm
