#include "vmm/fence/turn_token.h"

#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

namespace pageferry::fence {
namespace {

constexpr const char* kAttribute = "user.pageferry.turn";

}  // namespace

// No VM's name has a tilde.
TurnToken::TurnToken(const std::string& own_file) : link_(own_file + "~turn") {}

bool TurnToken::take() const {
  return (link_.empty() ? ::fsetxattr(image_, kAttribute, "-", 1, XATTR_CREATE)
                        : ::symlink("-", link_.c_str())) == 0;
}

bool TurnToken::is_taken() const {
  struct stat link{};
  return link_.empty() ? ::fgetxattr(image_, kAttribute, nullptr, 0) >= 0
                       : ::lstat(link_.c_str(), &link) == 0;
}

void TurnToken::remove() const {
  link_.empty() ? ::fremovexattr(image_, kAttribute) : ::unlink(link_.c_str());
}

}  // namespace pageferry::fence
