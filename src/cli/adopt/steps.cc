#include "cli/adopt/steps.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <sstream>

#include "os/fd.h"

namespace pageferry::cli {
namespace {

namespace fs = std::filesystem;

Result<> replace(const fs::path& file, auto make_draft) {
  fs::path draft = draft_for(file);
  ::unlink(draft.c_str());
  if (!make_draft(draft.c_str()) || ::rename(draft.c_str(), file.c_str()) != 0) {
    auto failure = fail_errno("replacing {}", file.native());
    ::unlink(draft.c_str());
    return failure;
  }
  ::unlink(draft.c_str());  // rename() leaves it if both were names of one file.
  Fd folder(::open(file.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (!folder || ::fsync(folder.get()) != 0) return fail_errno("syncing {}", file.native());
  return {};
}

}  // namespace

fs::path draft_for(const fs::path& file) { return file.parent_path() / ".pageferry-new"; }

std::vector<fs::path> files_in(const fs::path& folder, std::string_view extension) {
  std::vector<fs::path> files;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, missing)) {
    if (entry.path().extension() == extension) files.push_back(entry);
  }
  return files;
}

Result<std::string> read_text(const fs::path& file) {
  std::ifstream in(file);
  in.peek();
  if (!in) return fail_errno("reading {}", file.native());
  std::ostringstream text;
  text << in.rdbuf();
  return text.str();
}

Result<> replace_text(const fs::path& file, std::string_view text) {
  struct stat old{};
  if (::stat(file.c_str(), &old) != 0) return fail_errno("finding {}", file.native());
  std::error_code ignored;
  return replace(fs::canonical(file, ignored), [&](const char* draft) {
    Fd fd(::open(draft, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    return fd && ::write(fd.get(), text.data(), text.size()) == std::ssize(text) &&
           ::fchown(fd.get(), old.st_uid, old.st_gid) == 0 &&
           ::fchmod(fd.get(), old.st_mode) == 0 && ::fsync(fd.get()) == 0;
  });
}

Result<> replace_by_symlink(const fs::path& file, const fs::path& target) {
  return replace(file, [&](const char* draft) { return ::symlink(target.c_str(), draft) == 0; });
}

Result<> replace_by_hard_link(const fs::path& file, const fs::path& other) {
  return replace(file, [&](const char* draft) { return ::link(other.c_str(), draft) == 0; });
}

Result<> remove_file(const fs::path& file) {
  if (::unlink(file.c_str()) == 0 || errno == ENOENT) return {};
  return fail_errno("removing {}", file.native());
}

Result<std::string> output_of(const std::string& command) {
  FILE* pipe = ::popen(command.c_str(), "re");
  if (pipe == nullptr) return fail_errno("running `{}`", command);
  std::string output;
  for (int c = 0; (c = std::fgetc(pipe)) != EOF;) output += static_cast<char>(c);
  if (::pclose(pipe) != 0) return fail("`{}` has failed", command);
  if (output.ends_with('\n')) output.pop_back();
  return output;
}

}  // namespace pageferry::cli
