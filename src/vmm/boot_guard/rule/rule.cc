#include "vmm/boot_guard/rule/rule.h"

namespace pageferry::boot_rule {
namespace {

using enum Error::Kind;
using vmm::Departure;

std::unexpected<Error> refuse_as_handed_over(const std::string& vm, const Notice& notice) {
  return fail(kRefused,
              "{0} has been handed over to another host, so it would run twice; see `pageferry "
              "status {1}`, and if that host is lost, say `pageferry abandon {1}` first",
              vm, notice.move);
}

// The way out comes first, since a long message is cut short.
std::unexpected<Error> refuse_as_departed(const std::string& vm, std::string_view since) {
  return fail(kRefused,
              "{0} would run twice if it runs elsewhere; make sure that it does not, and say "
              "`pageferry abandon {0} --not-running-elsewhere` here: it {1}",
              vm, since);
}

// A manager moves its VMs unseen too, so the other hosts are always asked about one of those.
Result<> check_can_be_cleared(const Boot& boot, const Departure& left) {
  if (boot.ticket != Ticket{}) return {};
  if (left.address.empty()) return refuse_as_departed(boot.vm, "was last known on another host");
  if (!left.is_firm()) return {};
  return refuse_as_departed(
      boot.vm, fmt::format("was sent to {}, and a boot has been refused here since", left.peer));
}

}  // namespace

std::unexpected<Error> refuse_as_twin(const std::string& vm, int first_process) {
  return fail(
      kRefused,
      "process {} has already attached a VM named {}, which would run twice; choose another name",
      first_process, vm);
}

Result<> check_notices(const Boot& boot, std::span<const Notice> notices) {
  for (const Notice& notice : notices) {
    if (notice.holder == boot.vmm) continue;
    const bool is_held_by_vmm = notice.has_holder && notice.vmm_lives;
    if (notice.has_ended && is_held_by_vmm) return refuse_as_twin(boot.vm, notice.process);
    if (notice.has_ended || (!notice.has_holder && !notice.counts_without_holder)) continue;
    if (is_held_by_vmm) {
      return fail(kRefused,
                  "process {} still holds {} for migration {}, so it would run twice; see that it "
                  "and the agent run, which carry that on",
                  notice.process, boot.vm, notice.move);
    }
    if (notice.is_handed_over) return refuse_as_handed_over(boot.vm, notice);
    if (boot.may_have_begun) continue;
    return fail(kPending,
                "migration {1} of {0} is still open on this host, so it would run twice or lose "
                "its memory; see `pageferry status {1}`, which needs the agent, and to give that "
                "copy up, say `pageferry abandon {1}` first",
                boot.vm, notice.move);
  }
  return {};
}

Result<> check_not_handed_over(const std::string& vm, std::span<const Notice> notices) {
  for (const Notice& notice : notices) {
    if (notice.is_handed_over && notice.has_holder) return refuse_as_handed_over(vm, notice);
  }
  return {};
}

Result<Admission> check_departure(const Boot& boot, std::optional<Departure> left,
                                  OtherHosts* hosts) {
  if (!left || !is_of(boot, left)) return Admission::kCleared;
  if (boot.is_unfenced) left->note_no_fence();
  const Admission in_silence = left->refuses == Departure::Refuses::kUnlessFenced
                                   ? Admission::kByFence
                                   : Admission::kCleared;
  if (hosts == nullptr) {
    if (!left->needs_denial()) return in_silence;
    return fail(
        kRefused,
        "{} would run twice if {} has it, and no agent is here to ask; start the agent first",
        boot.vm, left->peer);
  }
  PF_TRY(check_can_be_cleared(boot, *left));
  const auto [kind, text] = search(*left, *hosts);
  if (kind == Finding::Kind::kRuns) {
    return fail(kRefused,
                "{0} would run twice: it {1}. Stop it there first. If a boot is refused even then, "
                "say `pageferry abandon {0} --not-running-elsewhere` here",
                boot.vm, text);
  }
  if (kind == Finding::Kind::kNowhere) return Admission::kCleared;
  if (left->needs_denial()) return refuse_as_departed(boot.vm, text);
  return in_silence;
}

bool is_of(const Boot& boot, const std::optional<Departure>& left) {
  return left && left->ticket == boot.ticket;
}

bool must_ask_agent(const Boot& boot, const std::optional<Departure>& left) {
  if (!left || !is_of(boot, left)) return false;
  return boot.ticket != Ticket{} ||
         (boot.is_unfenced && left->refuses == Departure::Refuses::kUnlessFenced);
}

}  // namespace pageferry::boot_rule
