#include "vmm/fence/mark_store.h"

#include <algorithm>
#include <cerrno>

#include "os/fd.h"

namespace pageferry::fence {

Error::Kind kind_of_storage_error(int error) {
  constexpr std::array kKeepsNoMark{ENOENT, ENOTDIR, ENAMETOOLONG, ELOOP,  ENOTSUP, ENOSYS, EINVAL,
                                    ENOLCK, EROFS,   ENOSPC,       EDQUOT, E2BIG,   ERANGE};
  if (std::ranges::count(kKeepsNoMark, error) > 0) return Error::Kind::kNotFound;
  return error == EACCES || error == EPERM ? Error::Kind::kInvalid : Error::Kind::kFailed;
}

std::unexpected<Error> fail_on_storage(const char* step, const std::string& path) {
  const Error::Kind kind = kind_of_storage_error(errno);
  return std::unexpected(Error{kind, fail_errno("{} {}", step, path).error().message});
}

}  // namespace pageferry::fence
