#!/bin/sh
# Holds a shutdown up until no VM lives on both this host and another. Moves that can still be
# cancelled are cancelled, and the rest are waited for.
set -u
config=${1:-/etc/pageferry/agent.toml}

socket=$(pageferry-agent --config "$config" --print-socket api) && export PAGEFERRY_SOCKET="$socket"
socket=$(pageferry-agent --config "$config" --print-socket vmm)
notice=${socket:-/run/pageferry/vmm.sock}.shutdown

# Its unit also runs it as it starts, and as an upgrade stops it. Those leave migrations alone.
if [ "$(systemctl is-system-running)" != stopping ]; then
  rm -f "$notice" # A soft reboot keeps it, and the boot id.
  exit 0
fi

a_ledger_is_held() {
  find /proc/[0-9]*/fd -lname '/memfd:pageferry-ledger*' 2>/dev/null | grep -q .
}

# Prints the id and the phase of each migration that is under way. Fails if no agent answers.
# The agent's disk may lack one, of which it then hears only when the VMM attaches.
under_way() {
  vms=$(pageferry --json list --vms) && list=$(pageferry --json list) || return
  case $vms in *'"unaccounted":'*) ! a_ledger_is_held || echo - UNATTACHED ;; esac
  # With kept_in, a destination has no part of the VM, and only waits to hear how it ended.
  printf '%s\n' "$list" | grep -oE '"(id|phase|kept_in)":"[^"]*"|"vmm_may_return":true' | awk -F '"' '
    $2 == "id" { id = $4 }
    $2 == "phase" && $4 !~ /UNSPECIFIED|ENDED/ { open[id] = $4 }
    $2 == "vmm_may_return" { open[id] = "PHASE_UNSPECIFIED" }
    $2 == "kept_in" { delete open[id] }
    END { for (id in open) print id, open[id] }'
}

# systemd restarts nothing during a shutdown. So if the agent has gone, one is run here.
stand_in=
see_to_an_agent() {
  case $(systemctl show --value -p MainPID pageferry-agent) in 0 | "") ;; *) return 0 ;; esac
  [ -z "$stand_in" ] || [ ! -e "/proc/$stand_in/exe" ] || return 0
  a_ledger_is_held || return
  setpriv --reuid pageferry --regid pageferry --init-groups --no-new-privs \
    pageferry-agent --config "$config" &
  stand_in=$!
}

boot=$(cat /proc/sys/kernel/random/boot_id)
while :; do
  # While this is there, the agent begins no move. It has to be posted before they are listed.
  [ "$(readlink "$notice")" = "$boot" ] || ln -sfT "$boot" "$notice"
  if moves=$(under_way); then
    [ -n "$moves" ] || exit 0
    echo "$moves" | while read -r id phase; do
      [ "$phase" != UNATTACHED ] || { echo "A VMM that may be moving is not attached." && continue; }
      echo "Migration $id is in $phase."
      [ "$phase" = PHASE_POSTCOPY ] || pageferry cancel "$id"
    done
  else
    see_to_an_agent || exit 0
  fi
  sleep 1
done
