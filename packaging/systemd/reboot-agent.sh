#!/bin/sh
# Patches and reboots this host when a rollout gives it its turn. It runs as root.
set -eu
ask() {
  # shellcheck disable=SC2086
  "${PAGEFERRY_LIBEXEC:-/usr/libexec/pageferry}/ask-planner" ${ASK_OPTIONS:-} --every "${ASK_EVERY_S:-5}" "$1"
}

# Only once in each boot, since a restart in mid-patch must not give the grant back.
steady=$RUNTIME_DIRECTORY/steady
if [ ! -e "$steady" ]; then
  ask steady-state
  : >"$steady"
fi

ask rollout/pre-reboot
echo "this host is empty and has been granted a reboot; patching it"
if ! sh -c "$PATCH_COMMAND"; then
  echo "PATCH_COMMAND has failed, so this host stays out and is not rebooted" >&2
  exit 1
fi
exec sh -c "$REBOOT_COMMAND"
