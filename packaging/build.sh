#!/usr/bin/env bash
# build.sh FOLDER JOBS COMMITS: builds the packages for this machine's Debian into FOLDER, and has
# lintian check them. COMMITS is the length of the project's history.
set -euo pipefail
root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
out=$1 jobs=$2 commits=$3
# shellcheck source=/dev/null
read -r suite number < <(. /etc/os-release && echo "$VERSION_CODENAME $VERSION_ID")

# debhelper wants debian/ at the top of a tree that it may write to.
rm -rf "$out"
mkdir -p "$out/source"
cd "$root"
cp -a CHANGELOG.md CMakeLists.txt README.md cmake docs include lab packaging proto src packaging/debian \
  "$out/source"

# Each commit gets a later version than its parent, so that apt takes it for an upgrade.
# So does each release of Debian.
version=$(sed -En 's/^project\(pageferry VERSION ([0-9.]+).*/\1/p' CMakeLists.txt)
version+=+$commits+deb$number
cd "$out/source"
cat >debian/changelog <<END
pageferry ($version) $suite; urgency=medium

  * Built from the project's tree.

 -- $(sed -n 's/^Maintainer: //p' debian/control)  $(date -R)
END

if ! dpkg-buildpackage --build=binary --no-sign --jobs="$jobs" >"$out/build.log" 2>&1; then
  tail -n 40 "$out/build.log" >&2
  exit 1
fi
cd "$out"
lintian --allow-root --fail-on error,warning --suppress-tags bogus-mail-host,bogus-mail-host-in-debian-changelog ./*.changes
ls "$out"/*.deb
