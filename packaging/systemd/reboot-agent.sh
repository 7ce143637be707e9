#!/bin/sh
# Patches and reboots this host when a rollout gives it its turn. It runs as root.
set -eu
# ask REQUEST [SECONDS] repeats the request until it is granted, or that time is over.
ask() {
  # shellcheck disable=SC2086
  timeout --foreground "${2:-0}" "${PAGEFERRY_LIBEXEC:-/usr/libexec/pageferry}/ask-planner" \
    ${ASK_OPTIONS:-} --every "${ASK_EVERY_S:-5}" "$1"
}

# Once in each boot, this gives back the grant of an earlier one. A grant of this boot may be that
# of a person or of another reboot agent, who is about to use it.
steady=$RUNTIME_DIRECTORY/steady
if [ ! -e "$steady" ]; then
  ask rollout/steady-state
  : >"$steady"
fi

while :; do
  ask rollout/pre-reboot
  echo "this host is empty and has been granted a reboot; patching it"
  if ! sh -c "$PATCH_COMMAND"; then
    echo "PATCH_COMMAND has failed, so this host stays out and is not rebooted" >&2
    exit 1
  fi
  # The grant may have been given back during the patch, and VMs may have come since. A grant that
  # comes much later may be for another patch.
  if ask rollout/pre-reboot 120; then exec sh -c "$REBOOT_COMMAND"; fi
  echo "this host may not reboot now, and will be patched again once it may" >&2
done
