#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "pageferry/v1/explanation.pb.h"

namespace pageferry::cli {

using Account = v1::Explanation::Account;
using Part = v1::Explanation::Part;

inline constexpr std::string_view kUnexplained = "unexplained";
inline constexpr std::string_view kSource = "source";
inline constexpr std::string_view kDestination = "destination";

// Sums are kept in floating point, which no peer can make overflow.
inline double to_ms(uint64_t ns) { return static_cast<double>(ns) / 1e6; }

// Collects the parts of some time, and adds up those of the same cause and host.
class Tally {
 public:
  void add(std::string_view cause, std::string_view host, std::string_view text, double ms);
  void add_unexplained(double ms) { add(kUnexplained, "", kUnexplained, ms); }
  void add(const Account& account);

  double total_ms() const;
  // Makes the total `ms`, by scaling all parts down, or by calling the rest unexplained.
  void fit_to(double ms);

  Account in_order() const;
  Account largest_first() const;

 private:
  std::vector<Part> parts_;
};

// "42%", or "<1%".
std::string percent(double share);
// To three figures, in the unit that suits it.
std::string time_of(double ms);
std::string size_of(double bytes);
// "pass 1", or "passes 2-9".
std::string name_of(const v1::Explanation::Passes& run);

// Smaller parts are left to the JSON.
inline bool is_worth_naming(const Part& part) { return part.share() >= 0.03; }
// "80% on the wire, 18% comparing", of those that are worth naming. Those that do not fit into
// so many letters are summed up as "other".
std::string shares_of(const Account& account, size_t letters = SIZE_MAX);

}  // namespace pageferry::cli
