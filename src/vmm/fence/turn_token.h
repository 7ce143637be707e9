#pragma once

#include <string>

#include "os/fd.h"

namespace pageferry::fence {

// While a reader has locked all of a file, nobody can have an exclusive lock on it. Those who
// rewrite its mark then take turns by making this, which only one of them can. Unlike a lock, it
// outlives a holder that dies. It waits for the storage.
class TurnToken {
 public:
  // An attribute of an image, which has to stay open.
  explicit TurnToken(const Fd& image) : image_(image.get()) {}
  // A link beside a file in the fence's directory, whose storage may have no attributes.
  explicit TurnToken(const std::string& own_file);

  // If it fails, errno says why. That is EEXIST if another has it.
  bool take() const;
  bool is_taken() const;
  void remove() const;

 private:
  int image_ = -1;
  std::string link_;
};

}  // namespace pageferry::fence
