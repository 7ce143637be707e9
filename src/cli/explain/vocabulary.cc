#include "cli/explain/vocabulary.h"

#include <algorithm>

#include "daemon/printable.h"

namespace pageferry::cli {

const Phrase& Vocabulary::phrase(int value) const {
  auto found = std::ranges::find(phrases_, value, &Phrase::value);
  return found != phrases_.end() ? *found : phrases_.front();
}

std::string Vocabulary::keyword(int value) const {
  int known = phrase(value).value;
  if (known == 0) return std::string(kUnexplained);
  return word_of(names_()->FindValueByNumber(known)->name());
}

std::string_view Vocabulary::advice_on(const Part& part) const {
  auto found = std::ranges::find_if(
      phrases_, [&](const Phrase& phrase) { return keyword(phrase.value) == part.cause(); });
  return found != phrases_.end() ? found->advice : "";
}

}  // namespace pageferry::cli
