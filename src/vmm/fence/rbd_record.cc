#include "vmm/fence/rbd_record.h"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>
#include <type_traits>

namespace pageferry::fence {
namespace {

template <typename T>
void append(std::string& bytes, const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
}

// Returns false, and leaves `value` alone, if there are too few bytes.
template <typename T>
bool take(std::string_view& bytes, T& value) {
  if (bytes.size() < sizeof value) return false;
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value);
  bytes.remove_prefix(sizeof value);
  return true;
}

}  // namespace

RbdStrings RbdRecord::keys_of(uint32_t vm) {
  return {fmt::format("pageferry.fence.{:08x}", vm), fmt::format("pageferry.clients.{:08x}", vm)};
}

RbdStrings RbdRecord::keys_of_base_reservation(uint32_t vm) {
  return {fmt::format("pageferry.base.{:08x}", vm), fmt::format("pageferry.overlays.{:08x}", vm)};
}

RbdRecord::RbdRecord(const RbdStrings& values, uint64_t origin) : origin_(origin) {
  static_assert(sizeof(Head) == 912 && sizeof(Entry) == 136);
  std::string_view head = values.mark, list = values.clients;
  take(head, head_);
  head_.mark = Mark::parse(head_.mark.bytes());
  head_.holder.address.back() = '\0';

  uint64_t listed_in = 0;
  take(list, listed_in);
  for (Entry entry; take(list, entry);) {
    entry.client.address.back() = '\0';
    if (listed_in == origin) {
      entries_.push_back(entry);
      continue;
    }
    if (entry.client == head_.holder) head_.holder = {};
    if (entry.client.id == head_.reserver) head_.reserver = 0;
  }
  std::erase_if(entries_, [this](const Entry& entry) {
    return entry.role == Role::kReservesVm && entry.client.id != head_.reserver;
  });
}

RbdStrings RbdRecord::values() const {
  RbdStrings values;
  if (head_ == Head() && entries_.empty()) return values;
  append(values.mark, head_);
  if (!entries_.empty()) append(values.clients, origin_);
  for (const Entry& entry : entries_) append(values.clients, entry);
  return values;
}

void RbdRecord::set_mark(const Mark& mark, uint32_t vm, uint64_t writer) {
  const bool ends_pause = head_.mark.find_pause(vm) != nullptr && mark.find_pause(vm) == nullptr;
  if (ends_pause && head_.reserver != writer)
    end_reservation(head_.reserver, Reservation::kOfTheVm);
  head_.mark = mark;
}

std::vector<RbdClient> RbdRecord::rivals_of(uint64_t client) const {
  if (holder() == 0 || holder() == client) return {};
  std::vector<RbdClient> rivals = listed(Role::kLocks, client);
  if (!has(holder(), Role::kLocks)) rivals.push_back(head_.holder);
  return rivals;
}

// A holder on the older adapter has not listed itself. And only that adapter frees the lock while
// a client is listed as having it, which it does once the VM has run there.
void RbdRecord::lock(const RbdClient& client) {
  if (holder() != 0) {
    add(head_.holder, Role::kLocks);
  } else {
    for (const RbdClient& former : listed(Role::kLocks)) note_lapsed(former);
  }
  remove(client.id, Role::kLapsed);
  add(client, Role::kLocks);
  head_.holder = client;
}

void RbdRecord::unlock(uint64_t client) {
  remove(client, Role::kLocks);
  remove(client, Role::kLapsed);
  if (holder() != client) return;
  const std::vector<RbdClient> former = listed(Role::kLocks);
  head_.holder = former.empty() ? RbdClient() : former.front();
}

std::vector<RbdClient> RbdRecord::reservers(Reservation kind) const {
  std::vector<RbdClient> found = listed(role_of(kind));
  const bool is_of_older_adapter = head_.reserver != 0 && !has(head_.reserver, Role::kReservesBase);
  if (kind == Reservation::kOfTheVm && found.empty() && is_of_older_adapter)
    found.push_back({.id = head_.reserver});
  return found;
}

// The older adapter knows one kind of reservation, so it is shown either.
void RbdRecord::reserve(const RbdClient& client, Reservation kind) {
  if (kind == Reservation::kOfTheVm && head_.reserver != client.id)
    remove(head_.reserver, Role::kReservesVm);
  if (kind == Reservation::kOfTheVm || head_.reserver == 0) head_.reserver = client.id;
  add(client, role_of(kind));
}

void RbdRecord::end_reservation(uint64_t client, Reservation kind) {
  remove(client, role_of(kind));
  if (head_.reserver != client || has(client, Role::kReservesVm)) return;
  const std::vector<RbdClient> others = listed(Role::kReservesBase);
  head_.reserver = others.empty() ? 0 : others.back().id;
}

std::vector<RbdClient> RbdRecord::writers_but(uint64_t client) const {
  std::vector<RbdClient> writers = listed(Role::kLocks, client);
  std::ranges::copy(listed(Role::kLapsed, client), std::back_inserter(writers));
  return writers;
}

// The older adapter does not give a reserver's address, without which it cannot be blocklisted.
void RbdRecord::note_lapsed(const RbdClient& client) {
  remove(client.id, Role::kLocks);
  if (client.address.front() != '\0') add(client, Role::kLapsed);
}

void RbdRecord::forget(uint64_t client) {
  unlock(client);
  end_reservation(client, Reservation::kOfTheBase);
  end_reservation(client, Reservation::kOfTheVm);
}

RbdRecord::Role RbdRecord::role_of(Reservation kind) {
  return kind == Reservation::kOfTheVm ? Role::kReservesVm : Role::kReservesBase;
}

std::vector<RbdClient> RbdRecord::listed(Role role, uint64_t but) const {
  std::vector<RbdClient> found;
  for (const Entry& entry : entries_) {
    if (entry.role == role && entry.client.id != but) found.push_back(entry.client);
  }
  return found;
}

bool RbdRecord::has(uint64_t client, Role role) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.client.id == client && entry.role == role;
  });
}

void RbdRecord::add(const RbdClient& client, Role role) {
  if (!has(client.id, role)) entries_.push_back({client, role});
}

void RbdRecord::remove(uint64_t client, Role role) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.client.id == client && entry.role == role;
  });
}

}  // namespace pageferry::fence
