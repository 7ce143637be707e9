#pragma once

#include <google/protobuf/descriptor.h>

#include <span>
#include <string>
#include <string_view>

#include "cli/explain/account.h"

namespace pageferry::cli {

// What to call one value of an enum of causes, and what an operator can do about it.
struct Phrase {
  int value;
  std::string_view text;
  std::string_view advice;
};

// The phrases of one such enum. The first is that of 0, which also stands for any value that only a
// newer agent knows.
class Vocabulary {
 public:
  using Names = const google::protobuf::EnumDescriptor* (*)();

  constexpr Vocabulary(std::span<const Phrase> phrases, Names names)
      : phrases_(phrases), names_(names) {}

  const Phrase& phrase(int value) const;
  // CAUSE_BEHIND_BULK is "behind_bulk", and 0 is always "unexplained".
  std::string keyword(int value) const;
  // Empty for a part whose cause is not one of these.
  std::string_view advice_on(const Part& part) const;

  void add(Tally& tally, int value, double ms) const {
    tally.add(keyword(value), "", phrase(value).text, ms);
  }

 private:
  std::span<const Phrase> phrases_;
  Names names_;
};

}  // namespace pageferry::cli
