#pragma once

#include <string>

#include "base/result.h"
#include "os/fd.h"

namespace pageferry {

// The stderr of an operator's command, whose end says why it has failed.
class LastWords {
 public:
  static Result<LastWords> open();

  const Fd& fd() const { return file_; }
  // `how` it has failed, and what it wrote last, on one line.
  std::string added_to(const std::string& how) const;

 private:
  explicit LastWords(Fd file) : file_(std::move(file)) {}

  Fd file_;
};

}  // namespace pageferry
