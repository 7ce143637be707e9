#include "agent/libvirt/last_words.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

namespace pageferry {

Result<LastWords> LastWords::open() {
  Fd file(::memfd_create("pageferry-errors", MFD_CLOEXEC));
  if (!file) return fail_errno("making a file for what a command says");
  return LastWords(std::move(file));
}

std::string LastWords::added_to(const std::string& how) const {
  std::string text(1000, '\0');
  off_t from = std::max<off_t>(0, ::lseek(file_.get(), 0, SEEK_END) - std::ssize(text));
  text.resize(std::max<ssize_t>(0, ::pread(file_.get(), text.data(), text.size(), from)));
  std::ranges::replace(text, '\n', ' ');
  text.erase(text.find_last_not_of(' ') + 1);
  return text.empty() ? how : how + ": " + text;
}

}  // namespace pageferry
