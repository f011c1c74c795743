#!/usr/bin/env bash
# Installs the dependencies, builds, and runs the tests and linters. See docs/testing.md.
#   test.sh [STAGE...]   stages: unit, sanitize, threads, cluster, known-issues, fuzz, lint
#                        (default: all)
# Every stage runs even if an earlier one fails. $WALBD_CORES limits the number of cores used.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
source scripts/common.sh

# The summary names the failed tests, because later stages print thousands of lines.
run_ctest() {
  local log_file=$log_directory/ctest-$1
  build_preset "$1" || return
  ctest --preset "$1" --parallel "$(get_job_count 1 1024)" --no-tests=error --timeout 1200 \
    --output-log "$log_file" && return
  sed --quiet '/^The following tests FAILED/,$p' "$log_file" >>"$log_directory/summary"
  return 1
}

# The extra worker uses the time that the others spend waiting for timeouts.
run_cluster_tests() {
  local pytest=(/usr/bin/python3 -B -m pytest tests/cluster
    --numprocesses $(($(get_job_count 3 4096) + 1)))
  "${pytest[@]}" --walbd=build-sanitize/walbd -m sanitize || return
  if ((EUID == 0)); then
    "${pytest[@]}"
  else
    "${pytest[@]}" -m 'not root' &&
      sudo --preserve-env=WALBD_TEST_TIMEOUT_SECONDS "${pytest[@]}" -m root
  fi
}

# The cluster harness finds a report in the server's log. The server continues after it, because a
# client would wait for a stopped one without a timeout.
run_thread_tests() {
  build_preset threads --target io_test walbd nbd_history &&
    ctest --preset threads --parallel "$(get_job_count 2 1024)" --no-tests=error --timeout 1200 &&
    /usr/bin/python3 -B -m pytest tests/cluster --walbd=build-threads/walbd -m threads \
      --numprocesses "$(get_job_count 4 8192)"
}

# The scripts mostly wait for a timeout, and need root for their namespaces.
run_known_issue_tests() {
  local pytest=(/usr/bin/python3 -B -m pytest tests/reproductions
    --jobs $(($(get_job_count 2 5120) + 1)))
  build_preset release --target walbd && scripts/build-releases.sh || return
  if ((EUID == 0)); then "${pytest[@]}"; else sudo "${pytest[@]}"; fi
}

run_stage() {
  case $1 in
    unit) run_ctest release ;;
    sanitize) run_ctest sanitize ;;
    threads) run_thread_tests ;;
    cluster)
      build_preset release && build_preset sanitize && scripts/build-releases.sh &&
        run_cluster_tests
      ;;
    known-issues) run_known_issue_tests ;;
    fuzz) scripts/fuzz.sh 20 ;;
    lint) scripts/lint.sh ;;
    *)
      echo "error: unknown stage '$1'; expected unit, sanitize, threads, cluster, known-issues," \
        "fuzz or lint" >&2
      exit 2
      ;;
  esac
}

run_stages() {
  local stage start_seconds result
  for stage in "$@"; do
    echo "=== $stage"
    start_seconds=$SECONDS
    result=passed
    run_stage "$stage" || result=FAILED
    echo "$stage: $result in $((SECONDS - start_seconds)) s" >>"$log_directory/summary"
  done
}

# The stages on real processes mostly wait, so the linters and fuzzers run beside them.
run_all_stages() {
  run_stages unit sanitize
  (renice --priority 19 "$BASHPID" && run_stages lint fuzz) >"$log_directory/background" 2>&1 &
  run_stages threads cluster known-issues
  wait $!
  cat "$log_directory/background"
}

scripts/install-dependencies.sh test
log_directory=$(mktemp --directory)
trap 'rm -r "$log_directory"' EXIT
if (($# == 0)); then run_all_stages; else run_stages "$@"; fi
cat "$log_directory/summary"
! grep --quiet FAILED "$log_directory/summary"
