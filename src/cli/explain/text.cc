#include "cli/text.h"

#include <fmt/core.h>

#include <ranges>

#include "cli/explain/account.h"
#include "cli/explain/explain.h"

namespace pageferry::cli {
namespace {

constexpr size_t kColumns = 100;
// Only the longest spells are listed, so that it all stays on one screen.
constexpr int kMostSpells = 3;

// The first line begins with `lead`, and the others are indented as far.
std::string wrapped(std::string_view lead, std::string_view text) {
  std::string lines(lead);
  size_t column = lead.size();
  for (auto word : text | std::views::split(' ')) {
    if (column > lead.size()) {
      bool fits = column + 1 + word.size() <= kColumns;
      lines += fits ? " " : "\n" + std::string(lead.size(), ' ');
      column = fits ? column + 1 : lead.size();
    }
    lines += std::string_view(word);
    column += word.size();
  }
  return lines + "\n";
}

std::string section(std::string_view title, const std::string& lines) {
  return lines.empty() ? "" : fmt::format("\n{}\n{}", title, lines);
}

std::string verdicts(const v1::Explanation& explanation) {
  std::string lines;
  for (const auto& verdict : explanation.verdicts()) {
    lines += wrapped("  * ", verdict.text() + " " + verdict.advice());
  }
  return section("What stands out", lines);
}

std::string faults(const v1::Explanation& explanation) {
  std::string lines;
  for (const auto& fault : explanation.slow_faults()) {
    std::string lead =
        fmt::format("  {:>7} at {:>7}  ", time_of(fault.time().total_ms()), seconds(fault.at_s()));
    lines += lead + shares_of(fault.time(), kColumns - lead.size()) + "\n";
  }
  if (explanation.slow_faults_size() > 1) {
    lines += wrapped("         all of them  ", shares_of(explanation.slow_faults_together()));
  }
  return section("The slowest faults", lines);
}

std::string floor_of_faults(const v1::Explanation& explanation) {
  if (!explanation.has_floor()) return "";
  return section("The floor of faults", wrapped("  ", explanation.floor().text()));
}

std::string blackout(const Account& account) {
  std::string lines, before;
  double brief_ms = 0;
  for (const Part& step : account.parts()) {
    if (step.share() == 0) {
      before = fmt::format("  Before it, {} went on {}.\n", time_of(step.ms()), step.text());
    } else if (is_worth_naming(step)) {
      lines += fmt::format("  {:>7}  {}\n", time_of(step.ms()), step.text());
    } else {
      brief_ms += step.ms();
    }
  }
  if (brief_ms > 0) lines += fmt::format("  {:>7}  briefer steps\n", time_of(brief_ms));
  lines += before;
  if (account.total_ms() == 0) return section("Parts of the blackout", lines);
  return section(fmt::format("The blackout of {}", time_of(account.total_ms())), lines);
}

std::string link(const v1::Explanation& explanation) {
  std::string lines;
  auto add = [&](std::string_view when, const Account& account) {
    if (account.parts().empty()) return;
    lines += wrapped(fmt::format("  {:>7} {:<16}  ", time_of(account.total_ms()), when),
                     shares_of(account));
  };
  add("before the pause", explanation.link_before_pause());
  add("after the pause", explanation.link_after_pause());
  std::vector spells(explanation.spells().begin(), explanation.spells().end());
  std::ranges::stable_sort(spells, std::greater(), &v1::Explanation::Spell::length_s);
  for (const auto& spell : spells | std::views::take(kMostSpells)) {
    lines += fmt::format("  It was {}.\n", spell.text());
  }
  if (int more = explanation.spells_size() - kMostSpells; more > 0) {
    lines += fmt::format("  `pageferry report` shows {} more such times, all shorter.\n", more);
  }
  return section("The link, and why it idled", lines);
}

std::string precopy(const v1::Explanation& explanation) {
  std::string lines;
  for (const auto& run : explanation.passes()) {
    lines += wrapped(fmt::format("  {:<12}{:>7} {:>9}  ", name_of(run), time_of(run.total_ms()),
                                 size_of(run.sent_bytes())),
                     run.text());
  }
  return section("Precopy", lines);
}

std::string gaps(const v1::Explanation& explanation) {
  std::string lines;
  for (const auto& gap : explanation.missing()) lines += wrapped("  * ", gap.text());
  return section("What is missing", lines);
}

}  // namespace

std::string explanation_text(const v1::Explanation& explanation) {
  return wrapped("", explanation.headline()) + verdicts(explanation) +
         floor_of_faults(explanation) + faults(explanation) + blackout(explanation.blackout()) +
         link(explanation) + precopy(explanation) + gaps(explanation);
}

}  // namespace pageferry::cli
