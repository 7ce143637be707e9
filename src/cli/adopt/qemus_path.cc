#include "cli/adopt/qemus_path.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>

#include "vmm/qemu/launch/launch.h"

namespace pageferry::cli {
namespace {

namespace fs = std::filesystem;
using enum Error::Kind;
using qemu::kEmulator, qemu::kHostsChoice, qemu::kMovedQemu, qemu::kUsualQemu;

bool is_there(const char* file) { return ::access(file, F_OK) == 0; }

// Where dpkg puts QEMU's program.
Result<std::string> dpkgs_place() {
  return output_of(fmt::format("dpkg-divert --truename {}", kUsualQemu));
}

// Whether QEMU's path has the very program that its package has installed.
bool has_packaged_qemu() {
  Result<std::string> sum = output_of(fmt::format("md5sum <{}", kUsualQemu));
  Result<std::string> sums = output_of("dpkg-query --control-show qemu-system-x86 md5sums");
  return sum && sums && sums->contains(sum->substr(0, sum->find(' ')));
}

// Whether the site has moved QEMU to where we would, and has put something of its own before it.
// Our steps divert only while our link is at the path. If they are interrupted they may leave a
// second QEMU, but then dpkg's is at the path.
bool has_sites_wrapper(bool is_diverted) {
  std::error_code ignored;
  if (qemu::is_emulator(kUsualQemu) || !is_there(kUsualQemu)) return false;
  if (!is_diverted && !is_there(kMovedQemu)) return false;
  if (fs::is_symlink(kUsualQemu, ignored)) return true;
  return !fs::equivalent(kUsualQemu, kMovedQemu, ignored) && !has_packaged_qemu();
}

Step tell_dpkg(std::string what, std::string_view verb) {
  std::string command = fmt::format("dpkg-divert --quiet --local --no-rename --divert {} --{} {}",
                                    kMovedQemu, verb, kUsualQemu);
  return {std::move(what), [command]() -> Result<> {
            PF_TRY(output_of(command));
            return {};
          }};
}

}  // namespace

Result<Fd> lock_packages() {
  if (std::getenv("DPKG_MAINTSCRIPT_PACKAGE") != nullptr) return Fd();
  constexpr const char* kLock = "/var/lib/dpkg/lock-frontend";
  Fd file(::open(kLock, O_RDWR | O_CREAT | O_CLOEXEC, 0640));
  if (!file) return fail_errno("opening {}, which takes root", kLock);
  if (::lockf(file.get(), F_TLOCK, 0) != 0)
    return fail(kRefused, "apt or dpkg is at work; try again when it has finished");
  return file;
}

bool is_qemus_path_the_sites() { return has_sites_wrapper(dpkgs_place() == kMovedQemu); }

Result<Steps> plan_taking_qemus_path() {
  if (!is_there(kEmulator)) return fail(kRefused, "install the package pageferry-libvirt first");
  std::string place = PF_TRY(dpkgs_place());
  bool is_diverted = place == kMovedQemu, is_ours = qemu::is_emulator(kUsualQemu);
  if (!is_diverted && place != kUsualQemu)
    return fail(kRefused, "dpkg-divert has already sent {} to {}", kUsualQemu, place);
  if (has_sites_wrapper(is_diverted)) {
    return fail(kRefused,
                "{} is this site's own wrapper for {}, and would be lost. Put QEMU back first",
                kUsualQemu, kMovedQemu);
  }
  const bool is_set_aside = is_ours || (is_diverted && !is_there(kUsualQemu));
  const char* real = is_set_aside ? kMovedQemu : kUsualQemu;
  if (!is_there(real)) return fail(kRefused, "{} is missing; reinstall qemu-system-x86", real);
  if (std::error_code ignored;
      !is_ours && is_there(kHostsChoice) && !fs::equivalent(kHostsChoice, real, ignored)) {
    return fail(kRefused,
                "{} links to another QEMU, which all domains would then get. Remove it, and link "
                "it again afterwards if you want that",
                kHostsChoice);
  }

  Steps steps;
  if (!is_set_aside) {
    steps.emplace_back(fmt::format("keep QEMU as {}", kMovedQemu),
                       [] { return replace_by_hard_link(kMovedQemu, kUsualQemu); });
  }
  if (!is_ours) {
    steps.emplace_back(fmt::format("link {} to {}", kUsualQemu, kEmulator), [] {
      return replace_by_symlink(kUsualQemu, fs::path(kEmulator).filename());
    });
  }
  if (!is_diverted)
    steps.push_back(tell_dpkg(fmt::format("have dpkg upgrade QEMU at {}", kMovedQemu), "add"));
  return steps;
}

Result<Steps> plan_returning_qemus_path() {
  bool is_diverted = PF_TRY(dpkgs_place()) == kMovedQemu, is_ours = qemu::is_emulator(kUsualQemu);
  Steps steps;
  if (has_sites_wrapper(is_diverted)) return steps;
  if (is_diverted)
    steps.push_back(tell_dpkg(fmt::format("have dpkg upgrade QEMU at {}", kUsualQemu), "remove"));
  if (is_there(kMovedQemu) && (is_ours || (is_diverted && !is_there(kUsualQemu)))) {
    steps.emplace_back(fmt::format("put QEMU back at {}", kUsualQemu),
                       [] { return replace_by_hard_link(kUsualQemu, kMovedQemu); });
  } else if (is_ours) {
    steps.emplace_back(fmt::format("remove {}, which has no QEMU behind it", kUsualQemu),
                       [] { return remove_file(kUsualQemu); });
  }
  auto remove = [&](const fs::path& file) {
    if (std::error_code ignored; fs::exists(fs::symlink_status(file, ignored)))
      steps.emplace_back("remove " + file.native(), [file] { return remove_file(file); });
  };
  if (std::error_code ignored; fs::read_symlink(kHostsChoice, ignored) == kMovedQemu)
    remove(kHostsChoice);
  remove(kMovedQemu);
  remove(draft_for(kUsualQemu));
  return steps;
}

}  // namespace pageferry::cli
