#include "agent/libvirt/postcopy_end.h"

#include <algorithm>
#include <charconv>

#include "base/limits.h"
#include "os/random.h"
#include "os/wait.h"
#include "os/wall_clock.h"

namespace pageferry::postcopy_end {
namespace {

constexpr std::string_view kAge = "=postcopy-age-ms=";
constexpr std::string_view kNotYetReason = "libvirtd has yet to finish the move";
constexpr std::string_view kGoneReason = "libvirtd has restarted, and lacks the domain";
constexpr Duration kMoment = 100ms;

// libvirt's files have another name for a domain that goes by its UUID.
Result<std::optional<Domains::Qemu>> find_qemu(Domains& domains, const std::string& vm) {
  if (!uuid_in(vm)) return domains.qemu_of(vm, 0);
  const std::map<pid_t, Domains::Name> all = PF_TRY(domains.vms_by_qemu());
  for (const auto& [process, name] : all) {
    if (name.vm == vm) return domains.qemu_of(vm, process);
  }
  if (std::ranges::any_of(all, [](const auto& one) { return one.second.vm.empty(); }))
    return fail("the UUID of a domain is not known");
  return std::nullopt;
}

// A restarted libvirtd tells of a job only once it has dealt with it, so the last look comes after.
Result<Answer> look_at(Domains& domains, const std::string& vm, int64_t began_unix_ms) {
  PF_TRY(validate_vm_name(vm));
  if (const std::optional<Domains::Qemu> qemu = PF_TRY(find_qemu(domains, vm))) {
    const Instant deadline = now() + kMoment;
    const Result<bool> job = domains.has_job(*qemu, [=] { return now() > deadline; });
    if (!job && (job.error().kind != Error::Kind::kFailed || now() > deadline))
      return Answer::kNotYet;
  }
  const std::optional<Domains::Qemu> qemu = PF_TRY(find_qemu(domains, vm));
  const bool is_gone = !qemu || qemu->pid == 0;
  return is_gone && domains.has_libvirtd_started_since(began_unix_ms) ? Answer::kGone
                                                                      : Answer::kNoObjection;
}

}  // namespace

wire::Hello question(const std::string& vm, Duration age) {
  return {.id = draw_random<MigrationId>(),
          .vm = std::string_view(vm),
          .shapes = {{kBlockBytes, kBlockBytes}},
          .traits = fmt::format("{}{}", kAge, age / 1ms),
          .purpose = wire::Purpose::kDryRun};
}

std::optional<wire::Frame> answer(Domains& domains, const wire::Hello& hello) {
  if (!hello.traits.starts_with(kAge)) return std::nullopt;
  uint32_t age_ms = 0;
  std::from_chars(hello.traits.data() + kAge.size(), hello.traits.data() + hello.traits.size(),
                  age_ms);
  const Result<Answer> found = look_at(domains, std::string(hello.vm.view()), unix_ms() - age_ms);
  if (found == Answer::kNoObjection) return wire::Prospect{};
  if (found == Answer::kGone) return wire::Reject{true, kGoneReason};
  // Also after a look that has failed. The last release takes any other reason for consent.
  return wire::Reject{false, kNotYetReason};
}

Answer meaning_of(const Lookup<std::string>& rejection) {
  if (rejection.is_unknown()) return Answer::kSilence;
  if (rejection.is_absent()) return Answer::kNoObjection;
  return *rejection == kGoneReason ? Answer::kGone : Answer::kNotYet;
}

std::string doubt_after(Answer answer) {
  if (answer == Answer::kGone) {
    return "the destination's libvirtd has restarted during QEMU's postcopy, and does not have the "
           "domain";
  }
  return fmt::format("QEMU's postcopy has sent everything, but the destination's {}",
                     answer == Answer::kSilence ? "agent does not say whether the domain runs there"
                                                : "libvirtd has not finished the move");
}

}  // namespace pageferry::postcopy_end
