#!/bin/sh
# Holds a shutdown up until no VM lives on both this host and another. Moves that can still be
# cancelled are cancelled, and the rest are waited for.
set -u
config=${1:-/etc/pageferry/agent.toml}

socket=$(pageferry-agent --config "$config" --print-socket api) && export PAGEFERRY_SOCKET="$socket"
socket=$(pageferry-agent --config "$config" --print-socket vmm)
socket=${socket:-/run/pageferry/vmm.sock}
notice=$socket.shutdown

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

# The agent keeps a link for each open move of which this host holds a part. The link outlives the
# agent, and does not tell how far the move has come.
a_move_is_noted() {
  find "$socket.moves" -type l ! -name '*.*' ! -lname '*:ended' ! -lname '* 0:0:0' 2>/dev/null |
    grep -q .
}

# The same for libvirt's moves, which QEMU may carry by itself. They go by their domains' names.
# libvirtd is asked only where its files tell of one.
under_way_in_libvirt() {
  for file in /run/libvirt/qemu/*.xml; do
    job=$(grep -so " async='migration [a-z]*" "$file") || continue
    [ -e "/proc/$(cat "${file%.xml}.pid")/exe" ] || continue
    domain=$(basename "$file" .xml)
    uuid=$(sed -n 's|^ *<uuid>\([0-9a-f-]*\)</uuid>$|\1|p;T;q' "$file")
    case $(LC_ALL=C timeout 10 virsh -c qemu:///system domstate --reason "$uuid"),$job in
      *"(post-copy"*) echo "$uuid POSTCOPY $domain" ;; # One that has "failed" can be resumed.
      ,*) echo "$uuid TROUBLE $domain" ;;
      *out) echo "$uuid PRECOPY $domain" ;;
      "paused (migrat"*) echo "$uuid ARRIVAL $domain" ;;
    esac
  done
}

# libvirt has no cancel at a destination. So this resets the connections that the domain's QEMU has
# accepted, at a port where it listens or at libvirt's usual ones. The source then keeps the domain.
reset_arrival() {
  owner="pid=$(cat "/run/libvirt/qemu/$1.pid"),"
  listens=$(ss -Htlnp | grep -F "$owner" | awk '{ sub(/.*:/, "", $4); print $4 }')
  ss -Htnp state established | grep -F "$owner" | while read -r _ _ here there _; do
    { echo "$listens" && seq 49152 49215; } | grep -qx "${here##*:}" || continue
    ss -HKtn src "$here" dst "$there" >/dev/null
  done
}

# A move that is past cancelling may yet end well, however long a cut lasts. So while there may be
# one, neither this unit's timeout runs, nor the one after which systemd turns the host off by force.
notify=${NOTIFY_SOCKET:-}
unset NOTIFY_SOCKET
put_off_timeouts() {
  [ -n "$notify" ] || return 0
  NOTIFY_SOCKET=$notify systemd-notify EXTEND_TIMEOUT_USEC=1500000000
  [ -z "${is_unforced:-}" ] || return 0
  for target in poweroff reboot soft-reboot; do
    mkdir -p "/run/systemd/system/$target.target.d"
    printf '[Unit]\nJobTimeoutSec=infinity\n' >"/run/systemd/system/$target.target.d/10-pageferry.conf"
  done
  systemctl daemon-reload && is_unforced=yes
  echo "To go on, and lose that VM: systemctl kill pageferry-shutdown"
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
    [ -z "$moves" ] || echo "$moves" | while read -r id phase; do
      [ "$phase" != UNATTACHED ] || { echo "A VMM that may be moving is not attached." && continue; }
      echo "Migration $id is in $phase."
      [ "$phase" = PHASE_POSTCOPY ] || pageferry cancel "$id"
    done
  elif see_to_an_agent; then
    moves=unknown
  fi
  domains=$(under_way_in_libvirt)
  [ -n "$moves$domains" ] || exit 0
  [ -z "$domains" ] || printf '%s\n' "$domains" | while read -r uuid phase domain; do
    printf '%s\n' "libvirt's move of $domain is in $phase."
    [ "$phase" != PRECOPY ] || timeout 10 virsh -q -c qemu:///system domjobabort "$uuid"
    # While the agent has a move open, this may be that one, and is the agent's to end.
    [ "$phase" != ARRIVAL ] || [ -n "$moves" ] || reset_arrival "$domain"
  done
  if printf '%s\n' "$moves" "$domains" | grep -qE '^[^ ]* (PHASE_)?(HANDOVER|POSTCOPY)' ||
    { [ "$moves" = unknown ] && a_move_is_noted; }; then
    put_off_timeouts
  fi
  sleep 1
done
