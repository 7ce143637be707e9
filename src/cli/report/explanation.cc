#include "cli/explain/account.h"
#include "cli/report/parts.h"
#include "cli/text.h"

namespace pageferry::cli {
namespace {

constexpr int kColours = 7;  // As in the style sheet.
constexpr double kVisible = 0.01;

// Gives each cause the same colour in all bars of a card. The largest get the first colours.
class Legend {
 public:
  explicit Legend(const Account& whole) : whole_(whole) {}

  // `scale` is the share of its cell that the whole bar takes.
  Html bar(const Account& account, double scale) const {
    Html parts;
    for (const Part& part : account.parts()) {
      parts += html("<i class={} style='width:{:.1f}%' title='{} {}'></i>", colour_of(part),
                    100 * part.share(), time_of(part.ms()), part.text());
    }
    return html("<div class=stack style='width:{:.1f}%'>{}</div>", 100 * scale, parts);
  }

  Html keys(const Account& account) const {
    Html keys;
    for (const Part& part : account.parts()) {
      if (part.share() < kVisible) continue;
      keys += html("<span><i class={}></i>{} {}</span>", colour_of(part), percent(part.share()),
                   part.text());
    }
    return html("<p class=keys>{}</p>", keys);
  }

 private:
  std::string colour_of(const Part& part) const {
    if (part.cause() == kUnexplained) return "unexplained";
    auto found = std::ranges::find_if(whole_.parts(), [&](const Part& other) {
      return other.cause() == part.cause() && other.host() == part.host();
    });
    return fmt::format("c{}", std::min<ptrdiff_t>(found - whole_.parts().begin(), kColours));
  }

  const Account& whole_;
};

}  // namespace

Html verdicts_list(const v1::Explanation& explanation) {
  Html list;
  for (const auto& verdict : explanation.verdicts()) {
    list += html("<p class='alert verdict'><b>{}</b> {}</p>", verdict.text(), verdict.advice());
  }
  for (const auto& gap : explanation.missing()) {
    list += html("<p class='alert gap'>{}</p>", gap.text());
  }
  return list;
}

Html slow_faults_table(const v1::Explanation& explanation) {
  if (explanation.slow_faults().empty()) return note("None is known.");
  double longest_ms = 1e-6;
  for (const auto& fault : explanation.slow_faults()) {
    longest_ms = std::max(longest_ms, fault.time().total_ms());
  }
  Legend legend(explanation.slow_faults_together());
  Html rows;
  for (const auto& fault : explanation.slow_faults()) {
    const Account& time = fault.time();
    rows +=
        html("<tr><td class=n>{}<td class=n>{}<td class=wide>{}<td>{} {}", time_of(time.total_ms()),
             seconds(fault.at_s()), legend.bar(time, time.total_ms() / longest_ms),
             percent(time.largest().share()), time.largest().text());
  }
  return html("<table><tr><th class=n>Took<th class=n>At<th><th>Mostly{}</table>{}", rows,
              legend.keys(explanation.slow_faults_together()));
}

Html blackout_table(const Account& blackout) {
  if (blackout.parts().empty()) return note("None is known.");
  Html rows;
  double before = 0;
  for (const Part& step : blackout.parts()) {
    rows += html(
        "<tr><td>{}<td class=steps><i style='margin-left:{:.1f}%;width:{:.1f}%'></i><td class=n>{}",
        step.text(), 100 * before, 100 * step.share(), time_of(step.ms()));
    before += step.share();
  }
  if (blackout.total_ms() == 0)
    return html("<table>{}</table>{}", rows, note("Its whole length is not known."));
  return html(
      "<table>{}</table>{}", rows,
      note(fmt::format("{} from the guest's stop until the VM ran again, as far as is known.",
                       time_of(blackout.total_ms()))));
}

Html link_table(const v1::Explanation& explanation) {
  Tally both;
  both.add(explanation.link_before_pause());
  both.add(explanation.link_after_pause());
  Account whole = both.largest_first();
  if (whole.parts().empty()) return note("Nothing is known.");

  Legend legend(whole);
  Html content;
  auto add = [&](std::string_view when, const Account& account) {
    if (account.parts().empty()) return;
    content += html("<h3>{} <small>{}</small></h3>{}{}", when, time_of(account.total_ms()),
                    legend.bar(account, 1), legend.keys(account));
  };
  add("Before the pause", explanation.link_before_pause());
  add("After the pause", explanation.link_after_pause());
  for (const auto& spell : explanation.spells()) content += note("It was " + spell.text() + ".");
  return content;
}

Html passes_table(const v1::Explanation& explanation) {
  if (explanation.passes().empty()) return note("No pass is known.");
  Html rows;
  for (const auto& run : explanation.passes()) {
    rows += html("<tr><td>{}<td class=n>{}<td class=n>{}<td class=n>{}<td class=why>{}",
                 name_of(run), time_of(run.total_ms()), size_of(run.sent_bytes()),
                 size_of(run.compared_bytes()), run.text());
  }
  return html(
      "<table><tr><th><th class=n>Took<th class=n>Sent<th class=n>Compared<th class=why>Precopy{}"
      "</table>",
      rows);
}

}  // namespace pageferry::cli
