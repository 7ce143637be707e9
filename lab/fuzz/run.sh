#!/usr/bin/env bash
# run.sh BUILD SECONDS FUZZER...: runs those fuzzers side by side. `./dev fuzz` calls it.
set -euo pipefail
readonly BUILD=$1 LENGTH=$2

fuzz() {
  local name=$1 folder=$BUILD/runs/$1 longest=1000
  [[ $name != @(decoder|patch) ]] || longest=10000 # More than the longest frame or patch.
  mkdir -p "$folder/corpus"
  if "$BUILD/bin/fuzz_$name" "$folder/corpus" -artifact_prefix="$folder/" -max_total_time="$LENGTH" \
    -max_len="$longest" -len_control=0 -timeout=30 >"$folder/log" 2>&1; then
    echo "$name: no finding; $(grep -w DONE "$folder/log")"
  else
    grep -vE '^#[0-9]+\s' "$folder/log"
    echo "$name: FAILED; to replay it, run $BUILD/bin/fuzz_$name on the file named above"
    return 1
  fi
}

running=()
for name in "${@:3}"; do
  fuzz "$name" &
  running+=($!)
done
status=0
for job in "${running[@]}"; do wait "$job" || status=1; done
exit "$status"
