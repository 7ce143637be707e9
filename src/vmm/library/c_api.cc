#include <cstddef>
#include <string>

#include "base/limits.h"
#include "base/vm_spec.h"
#include "pageferry.h"
#include "vmm/library/attached_vm.h"
#include "vmm/library/shortage.h"

namespace pageferry::vmm {
namespace {

using enum Error::Kind;

thread_local std::string last_error;

// The struct grows at its end. What a VMM's older header lacks is zero.
Result<pageferry_options> upgrade(const pageferry_options* given) {
  if (given == nullptr || given->size < offsetof(pageferry_options, source)) {
    return fail(kInvalid, "set options.size to sizeof(pageferry_options)");
  }
  // A VMM that was built with a newer header is welcome, unless it uses what is new.
  std::string_view all(reinterpret_cast<const char*>(given), given->size);
  if (all.find_first_not_of('\0', sizeof(pageferry_options)) != std::string_view::npos ||
      (given->flags & ~unsigned{PAGEFERRY_INCOMING | PAGEFERRY_UNTRACKED_WRITES |
                                PAGEFERRY_ALLOW_LENDING | PAGEFERRY_TRACKED_WRITES |
                                PAGEFERRY_TELLS_OF_RUN | PAGEFERRY_FENCE_MISSED_A_RUN}) != 0) {
    return fail(kInvalid, "this libpageferry does not know some of the options; upgrade it");
  }
  pageferry_options options{};
  all.copy(reinterpret_cast<char*>(&options), sizeof options);
  return options;
}

Result<> validate(const pageferry_options* options) {
  if (options->regions == nullptr || options->region_count == 0 ||
      options->region_count > kMaxRegions) {
    return fail(kInvalid, "a VM has 1 to {} regions", kMaxRegions);
  }
  const auto& [pause, save, load, resume, ended] = options->callbacks;
  if (!pause || !save || !load || !resume || !ended)
    return fail(kInvalid, "set all five callbacks");
  const auto& [start, collect, stop] = options->dirty_log;
  if ((start || collect || stop) && !(start && collect && stop))
    return fail(kInvalid, "set all three functions of dirty_log, or none");
  const auto& [limit_dirty_rate, limit_cpu, lift] = options->throttle;
  if ((limit_dirty_rate || limit_cpu) != (lift != nullptr))
    return fail(kInvalid, "set lift and a limit of throttle, or nothing");
  if ((options->manager.ticket != 0) != (options->manager.progress != nullptr))
    return fail(kInvalid, "set both fields of manager, or neither");
  return validate_vm_name(options->name != nullptr ? options->name : "");
}

Result<pageferry_vm*> attach(const pageferry_options* given) {
  pageferry_options options = PF_TRY(upgrade(given));
  PF_TRY(validate(&options));
  AttachedVm* vm = PF_TRY(AttachedVm::attach(options)).release();
  last_error = vm->take_warning();
  return vm;
}

Result<> append(pageferry_state& state, std::span<const std::byte> bytes) {
  if (bytes.size() > kMaxStateBytes - state.bytes.size()) {
    return fail(kInvalid, "a VM's state is at most {}", format_size(kMaxStateBytes));
  }
  // A short trailer should not have all that came before it copied, while the VM stands still.
  constexpr size_t kRoomForMore = 256 * kKiB;
  if (const size_t needed = state.bytes.size() + bytes.size(); needed > state.bytes.capacity())
    state.bytes.reserve(std::max(needed + kRoomForMore, 2 * state.bytes.size()));
  state.bytes.insert(state.bytes.end(), bytes.begin(), bytes.end());
  return {};
}

// Keeps a failure for pageferry_last_error().
auto noting_failure(auto call) -> decltype(call()) {
  auto result = fail_if_short(call);
  if (!result) last_error = std::move(result.error().message);
  return result;
}

}  // namespace
}  // namespace pageferry::vmm

using namespace pageferry::vmm;

pageferry_vm* pageferry_attach(const pageferry_options* options) {
  return noting_failure([&] { return attach(options); }).value_or(nullptr);
}

void pageferry_detach(pageferry_vm* vm) {
  if (vm != nullptr) AttachedVm::detach(std::unique_ptr<AttachedVm>(static_cast<AttachedVm*>(vm)));
}

int pageferry_steer(pageferry_vm* vm, const pageferry_orders* orders) {
  auto steer = [&] {
    const char* destination = orders->destination != nullptr ? orders->destination : "";
    return static_cast<AttachedVm*>(vm)->steer({orders->flags, orders->request, destination,
                                                orders->max_downtime_ms,
                                                orders->max_bytes_per_second});
  };
  return noting_failure(steer) ? 0 : -1;
}

void pageferry_will_run(pageferry_vm* vm) { static_cast<AttachedVm*>(vm)->will_run(); }

int pageferry_state_append(pageferry_state* state, const void* data, size_t length) {
  std::span bytes(static_cast<const std::byte*>(data), length);
  if (noting_failure([&] { return append(*state, bytes); })) return 0;
  state->incomplete = true;
  return -1;
}

const void* pageferry_state_data(const pageferry_state* state, size_t* length) {
  *length = state->bytes.size();
  return state->bytes.data();
}

void pageferry_state_keep(pageferry_state* state, int keeps) {
  keeps != 0 && !state->incomplete ? state->notes->keep_state(state->bytes)
                                   : state->notes->drop_state();
  state->is_marked = keeps == 2 && !state->incomplete;
  if (state->is_marked) state->notes->note_state_is_marked();
}

pageferry_move pageferry_latest_move(pageferry_vm* vm) {
  return static_cast<AttachedVm*>(vm)->latest_move();
}

int pageferry_page_is_here(const pageferry_vm* vm, const void* address) {
  return static_cast<const AttachedVm*>(vm)->page_is_here(address) ? 1 : 0;
}

void pageferry_note_running(pageferry_vm* vm, int runs) {
  static_cast<AttachedVm*>(vm)->note_running(runs != 0);
}

void pageferry_note_shutdown(pageferry_vm* vm, int is_shut_down) {
  static_cast<AttachedVm*>(vm)->note_shutdown(is_shut_down != 0);
}

int pageferry_wants_log(pageferry_vm* vm) {
  return static_cast<AttachedVm*>(vm)->wants_log() ? 1 : 0;
}

int pageferry_move_verifies(pageferry_vm* vm) {
  return static_cast<AttachedVm*>(vm)->move_verifies() ? 1 : 0;
}

const char* pageferry_last_error(void) { return last_error.c_str(); }
