#include "vmm/boot_guard/unheard_departure.h"

#include <sstream>

#include "base/vm_spec.h"
#include "os/link_store.h"

namespace pageferry::vmm {
namespace {

// The entry is "~UUID", and its text "MOVE UNIX_MS ADDRESS NAME". Guesses are "?ADDRESS,ADDRESS".
UnheardDeparture parse(const std::string& entry, const std::string& text) {
  UnheardDeparture note{.entry = entry,
                        .departure = {.refuses = Departure::Refuses::kUnlessFenced}};
  std::istringstream words(text);
  std::string addresses, name;
  words >> note.departure.move >> note.departure.began_unix_ms >> addresses;
  std::getline(words.ignore(), name);
  note.destinations.are_guessed = addresses.starts_with('?');
  std::istringstream list(addresses.substr(note.destinations.are_guessed ? 1 : 0));
  for (std::string address; std::getline(list, address, ',');)
    note.destinations.addresses.push_back(address);

  const std::string uuid = entry.substr(1);
  const bool is_plain = validate_vm_name(name).has_value();
  note.vm = is_plain ? name : uuid;
  note.departure.ticket = {domain_ticket(is_plain ? uuid : name)};
  return note;
}

}  // namespace

DomainId UnheardDeparture::domain() const {
  const uint64_t ticket = departure.ticket.value;
  return {vm, ticket, ticket == domain_ticket(std::string_view(entry).substr(1))};
}

Result<std::vector<UnheardDeparture>> UnheardDeparture::all_in(
    const std::filesystem::path& folder) {
  const LinkStore store(folder);
  std::vector<UnheardDeparture> notes;
  for (const std::string& entry : PF_TRY(store.names())) {
    if (!is_entry(entry) || !is_uuid(entry.substr(1))) continue;
    if (const std::optional<std::string> text = PF_TRY(store.get(entry).known()))
      notes.push_back(parse(entry, *text));
  }
  return notes;
}

Lookup<UnheardDeparture> UnheardDeparture::find(const std::filesystem::path& folder,
                                                DomainId domain) {
  if (domain.ticket == 0) return std::nullopt;
  for (const UnheardDeparture& note : PF_TRY(all_in(folder))) {
    if (domain.is_same_domain(note.domain())) return note;
  }
  return std::nullopt;
}

}  // namespace pageferry::vmm
