#!/usr/bin/env bash
# Checks each model exhaustively, and then that each bug planted in it is found.
# usage: check.sh [handover|fence|rbd|boots]...
set -euo pipefail

HERE=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
SCRATCH=$(mktemp -d)
readonly HERE SCRATCH
trap 'rm -rf "$SCRATCH"' EXIT

declare -rA SOUND=([handover]="SOUND MANAGED MANAGED_AGAIN FENCED" [fence]="SOUND FAILING"
  [rbd]=SOUND [boots]=SOUND)
(($#)) || set -- handover fence rbd boots

bugs_in() { grep -ow 'BUG_[A-Z_]\+' "$HERE/$1.pml" | sort -u; }

# search MODEL MACRO: leaves spin's verdict in that folder's log.
search() {
  mkdir -p "$SCRATCH/$1/$2"
  cd "$SCRATCH/$1/$2"
  local macros=("-D$2")
  [[ $2 != BUG_MANAGED_* ]] || macros+=(-DMANAGED)
  spin "${macros[@]}" -a "$HERE/$1.pml"
  # Only the handover has to come to rest.
  if [[ $1 == handover ]]; then
    gcc -O2 -w -DNP -DNOREDUCE -o pan pan.c
    ./pan -l -m100000 -w24 >log
  else
    gcc -O2 -w -DSAFETY -o pan pan.c
    ./pan -m3000000 -w24 >log
  fi
}

# A search that was killed has proved nothing, and refuted nothing.
search_or_say_why() {
  (set -e && search "$@")
  local status=$?
  ((status == 0)) || echo "model: the search of the $1 with $2 ended with status $status" >&2
  return "$status"
}

export HERE SCRATCH
export -f search search_or_say_why
for model; do
  for macro in ${SOUND[$model]} $(bugs_in "$model"); do echo "$model $macro"; done
done | xargs -n 2 -P 8 bash -c 'search_or_say_why "$@"' -

for model; do
  for sound in ${SOUND[$model]}; do
    log=$SCRATCH/$model/$sound/log
    if ! grep -q 'errors: 0$' "$log" || grep -qE 'too small|not completed' "$log"; then
      cat "$log"
      echo "model: the $model is not proved with $sound; lab/model/README.md says how to see why" >&2
      exit 1
    fi
    echo "the $model holds with $sound:$(grep -o ' [0-9.e+]* states, stored' "$log")"
  done
  for bug in $(bugs_in "$model"); do
    if ! finding=$(grep -m1 -o 'assertion violated.*' "$SCRATCH/$model/$bug/log"); then
      echo "model: $bug was not found" >&2
      exit 1
    fi
    echo "$bug is found: ${finding:0:60}"
  done
done
