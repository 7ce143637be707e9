#!/usr/bin/env bash
# build.sh FOLDER JOBS: builds the Debian packages into FOLDER, and has lintian check them.
set -euo pipefail
root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
out=$1 jobs=$2

# debhelper wants debian/ at the top of a tree that it may write to.
rm -rf "$out"
mkdir -p "$out/source"
cd "$root"
cp -a CHANGELOG.md CMakeLists.txt README.md cmake docs include lab packaging proto src packaging/debian \
  "$out/source"

# Each commit gets a later version than its parent, so that apt takes it for an upgrade.
version=$(sed -En 's/^project\(pageferry VERSION ([0-9.]+).*/\1/p' CMakeLists.txt)
version+=+$(git rev-list --count HEAD 2>/dev/null || echo 0)
cd "$out/source"
cat >debian/changelog <<END
pageferry ($version) bookworm; urgency=medium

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
