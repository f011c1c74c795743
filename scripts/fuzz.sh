#!/usr/bin/env bash
# Builds the libFuzzer targets and runs them side by side, one core each. See docs/testing.md.
#   fuzz.sh SECONDS [TARGET...]   targets: nbd, vhost, request, reply, disk, api, difference, file
#   (default: all)
# Corpora, logs and failing inputs stay in build-fuzz/fuzz/TARGET/. $WALBD_FUZZ_RSS_MIB caps the
# memory of each fuzzer (default: 2048). $WALBD_FUZZ_SEED fixes the random seed.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
source scripts/common.sh

if [[ ! ${1:-} =~ ^[1-9][0-9]*$ ]]; then
  echo "usage: $0 SECONDS [nbd|vhost|request|reply|disk|api|difference|file]..." >&2
  exit 2
fi
duration_seconds=$1
shift
if (($# == 0)); then set -- nbd vhost request reply disk api difference file; fi
for target in "$@"; do
  if [[ ! -f tests/fuzz/${target}_fuzzer.cc ]]; then
    echo "error: unknown target '$target'; expected nbd, vhost, request, reply, disk, api," \
      "difference or file" >&2
    exit 2
  fi
done

run_fuzzer() {
  local directory=build-fuzz/fuzz/$1
  mkdir -p "$directory/corpus"
  if "build-fuzz/$1_fuzzer" "$directory/corpus" -max_total_time="$duration_seconds" \
    -rss_limit_mb="${WALBD_FUZZ_RSS_MIB:-2048}" -timeout=60 -max_len=512 -len_control=0 -print_funcs=0 \
    -seed="${WALBD_FUZZ_SEED:-0}" -artifact_prefix="$directory/" >"$directory/log" 2>&1; then
    echo "$1: $(tail -n 1 "$directory/log")"
  else
    tail -n 80 "$directory/log"
    echo "$1: FAILED; the whole log is $directory/log"
    return 1
  fi
}

scripts/install-dependencies.sh test
build_preset fuzz --target "${@/%/_fuzzer}"

# A small quarantine keeps freed buffers from being replaced by fresh pages in every run.
export ASAN_OPTIONS=quarantine_size_mb=32:allocator_release_to_os_interval_ms=-1
export UBSAN_OPTIONS=print_stacktrace=1
process_ids=()
for target in "$@"; do
  run_fuzzer "$target" &
  process_ids+=($!)
done
exit_code=0
for process_id in "${process_ids[@]}"; do wait "$process_id" || exit_code=1; done
exit "$exit_code"
