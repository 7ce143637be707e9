#include "agent/libvirt/postcopy_end.h"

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

// A restarted libvirtd tells of a job only once it has dealt with it, so the last look comes after.
Result<Answer> look_at(const Domains& domains, const std::string& vm, int64_t began_unix_ms) {
  PF_TRY(validate_vm_name(vm));
  if (uuid_in(vm)) return Answer::kNoObjection;  // libvirt's files have another name for it.
  if (const std::optional<Domains::Qemu> qemu = PF_TRY(domains.qemu_of(vm, 0))) {
    const Instant deadline = now() + kMoment;
    const Result<bool> job = domains.has_job(*qemu, [=] { return now() > deadline; });
    if (!job && (job.error().kind != Error::Kind::kFailed || now() > deadline))
      return Answer::kNotYet;
  }
  const std::optional<Domains::Qemu> qemu = PF_TRY(domains.qemu_of(vm, 0));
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

std::optional<wire::Frame> answer(const Domains& domains, const wire::Hello& hello) {
  if (!hello.traits.starts_with(kAge)) return std::nullopt;
  uint32_t age_ms = 0;
  std::from_chars(hello.traits.data() + kAge.size(), hello.traits.data() + hello.traits.size(),
                  age_ms);
  const Answer found = look_at(domains, std::string(hello.vm.view()), unix_ms() - age_ms)
                           .value_or(Answer::kNoObjection);
  if (found == Answer::kNoObjection) return wire::Prospect{};
  return wire::Reject{found == Answer::kGone, found == Answer::kGone ? kGoneReason : kNotYetReason};
}

Answer meaning_of_rejection(std::string_view reason) {
  if (reason == kNotYetReason) return Answer::kNotYet;
  return reason == kGoneReason ? Answer::kGone : Answer::kNoObjection;
}

}  // namespace pageferry::postcopy_end
