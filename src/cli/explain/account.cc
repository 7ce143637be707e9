#include "cli/explain/account.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/units.h"
#include "cli/text.h"

namespace pageferry::cli {
namespace {

// Less than a nanosecond is an error of rounding.
constexpr double kLeastMs = 0.5e-6;

}  // namespace

void Tally::add(std::string_view cause, std::string_view host, std::string_view text, double ms) {
  if (ms < kLeastMs) return;
  auto part = std::ranges::find_if(
      parts_, [&](const Part& other) { return other.cause() == cause && other.host() == host; });
  if (part == parts_.end()) {
    part = parts_.emplace(part);
    part->set_cause(std::string(cause));
    part->set_host(std::string(host));
    part->set_text(std::string(text));
  }
  part->set_ms(part->ms() + ms);
}

void Tally::add(const Account& account) {
  for (const Part& part : account.parts()) add(part.cause(), part.host(), part.text(), part.ms());
}

double Tally::total_ms() const {
  double total = 0;
  for (const Part& part : parts_) total += part.ms();
  return total;
}

void Tally::fit_to(double ms) {
  double total = total_ms();
  if (total <= ms) return add_unexplained(ms - total);
  for (Part& part : parts_) part.set_ms(part.ms() * ms / total);
  std::erase_if(parts_, [](const Part& part) { return part.ms() < kLeastMs; });
}

Account Tally::in_order() const {
  Account account;
  account.set_total_ms(total_ms());
  account.set_explained(1);
  for (Part part : parts_) {
    part.set_share(part.ms() / account.total_ms());
    if (part.cause() == kUnexplained) account.set_explained(1 - part.share());
    if (part.ms() > account.largest().ms()) *account.mutable_largest() = part;
    *account.add_parts() = part;
  }
  return account;
}

Account Tally::largest_first() const {
  Tally sorted = *this;
  std::ranges::stable_sort(sorted.parts_, std::greater(), &Part::ms);
  return sorted.in_order();
}

std::string percent(double share) {
  return share < 0.005 ? "<1%" : fmt::format("{:.0f}%", 100 * share);
}

std::string time_of(double ms) { return seconds(ms / 1e3); }

std::string size_of(double bytes) {
  return format_size(static_cast<uint64_t>(std::min(bytes, 1e18)));
}

std::string name_of(const v1::Explanation::Passes& run) {
  if (run.count() == 0) return "no pass";
  if (run.count() == 1) return fmt::format("pass {}", run.first());
  return fmt::format("passes {}-{}", run.first(), run.first() + run.count() - 1);
}

std::string shares_of(const Account& account, size_t letters) {
  constexpr size_t kForTheRest = std::string_view(", 99% other").size();
  std::string text;
  double rest = 1;
  for (const Part& part : account.parts()) {
    if (!is_worth_naming(part)) continue;
    std::string more =
        fmt::format("{}{} {}", text.empty() ? "" : ", ", percent(part.share()), part.text());
    if (text.size() + more.size() + kForTheRest > letters) {
      return fmt::format("{}, {} other", text, percent(rest));
    }
    text += more;
    rest -= part.share();
  }
  return text;
}

}  // namespace pageferry::cli
