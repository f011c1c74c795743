#!/usr/bin/env bash
# Installs the dependencies, builds, and runs the tests and linters. See docs/testing.md.
#   test.sh [STAGE...]   stages: unit, sanitize, threads, cluster, shards, known-issues, fuzz, lint
#                        (default: all), or quick: a sample of them, before a merge
# Every stage runs even if an earlier one fails. $WALBD_CORES limits the number of cores used.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
source scripts/common.sh

# The summary names the failed tests, because later stages print thousands of lines.
run_ctest() {
  local preset=$1 log_file=$log_directory/ctest-$1
  shift
  build_preset "$preset" || return
  ctest --preset "$preset" --parallel "$(get_job_count 1 1024)" --no-tests=error --timeout 1200 \
    --output-log "$log_file" "$@" && return
  sed --quiet '/^The following tests FAILED/,$p' "$log_file" >>"$log_directory/summary"
  return 1
}

# Runs the black-box tests on $1 workers. The remaining arguments go to pytest.
run_black_box_tests() {
  local worker_count=$1 log_file
  shift
  log_file=$(mktemp --tmpdir="$log_directory")
  "${as_root[@]}" /usr/bin/python3 -B -m pytest tests/cluster --numprocesses "$worker_count" \
    --durations 10 "$@" | tee "$log_file" && return
  grep -E '^(FAILED|ERROR) ' "$log_file" >>"$log_directory/summary"
  return 1
}

# A test uses half of a core on average, and waits for the rest of its time.
run_cluster_tests() {
  local as_root=() worker_count=$(($(get_job_count 2 4096) + 1))
  if ((EUID == 0)); then
    run_black_box_tests "$worker_count" "$@"
  else
    run_black_box_tests "$worker_count" -m 'not root' "$@" || return
    as_root=(sudo --preserve-env=WALBD_TEST_TIMEOUT_SECONDS)
    run_black_box_tests "$worker_count" -m root "$@"
  fi
}

# These tests run in simulated time, so the machine's load cannot change their results.
simulated_labels='^(controller|node|protocol|replica|sim_scenario|sim_unit|store|writer)_test$'

# The tests' journals are too small for the default number of shards.
run_sharded_fault_tests() {
  run_cluster_tests --shards \
    -k 'test_crashes or test_partitions or test_catch_up or test_overlapping_faults'
}

run_sanitizer_tests() {
  local exit_code=0
  run_ctest sanitize --label-exclude "$simulated_labels" || exit_code=1
  run_black_box_tests $(($(get_job_count 3 4096) + 1)) --walbd=build-sanitize/walbd -m sanitize &&
    return "$exit_code"
}

build_thread_tests() {
  build_preset threads --target io_test store_threads_test gateway_threads_test walbd nbd_history
}

# The cluster harness finds a report in the server's log. The server continues after it, because a
# client would wait for a stopped one without a timeout.
run_thread_tests() {
  build_thread_tests &&
    ctest --preset threads --parallel "$(get_job_count 2 1024)" --no-tests=error --timeout 1200 &&
    run_black_box_tests "$(get_job_count 4 8192)" --walbd=build-threads/walbd -m threads
}

# The scripts mostly wait for a timeout, and need root for their namespaces.
run_known_issue_tests() {
  local pytest=(/usr/bin/python3 -B -m pytest tests/reproductions
    --jobs $(($(get_job_count 2 5120) + 1)))
  if ((EUID == 0)); then "${pytest[@]}"; else sudo "${pytest[@]}"; fi
}

# The black-box tests with the marker `sanitize` are a sample of every subject.
run_quick_tests() {
  local changed_files
  mapfile -t changed_files < <(git diff --name-only --diff-filter=d --merge-base main)
  run_ctest release --exclude-regex RandomRunTest &&
    build/walbd_sim --seeds 1..300 &&
    run_black_box_tests $(($(get_job_count 2 4096) + 1)) -m sanitize &&
    { ((${#changed_files[@]} == 0)) || scripts/lint.sh "${changed_files[@]}"; }
}

build_executables() { build_preset release && scripts/build-releases.sh; }

run_stage() {
  case $1 in
    quick) run_quick_tests ;;
    unit) run_ctest release ;;
    sanitize-simulated) run_ctest sanitize --label-regex "$simulated_labels" ;;
    sanitize-real) run_sanitizer_tests ;;
    sanitize) run_stage sanitize-simulated && run_stage sanitize-real ;;
    threads) run_thread_tests ;;
    cluster) build_executables && run_cluster_tests ;;
    shards) build_executables && run_sharded_fault_tests ;;
    known-issues) build_executables && run_known_issue_tests ;;
    fuzz) WALBD_FUZZ_SEED=1 scripts/fuzz.sh 20 ;;
    lint) scripts/lint.sh ;;
    *)
      echo "error: unknown stage '$1'; expected quick, unit, sanitize, threads, cluster," \
        "shards, known-issues, fuzz or lint" >&2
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

# A build that fails here fails again in its stage.
run_background_work() {
  renice --priority 19 "$BASHPID"
  build_preset sanitize || true
  build_thread_tests || true
  run_stages lint fuzz sanitize-simulated
}

# The stages on real processes mostly wait, so the other builds, the linters, the fuzzers and the
# simulated tests with sanitizers run beside them.
run_all_stages() {
  run_stages unit
  run_background_work >"$log_directory/background" 2>&1 &
  run_stages cluster shards known-issues
  wait $!
  cat "$log_directory/background"
  run_stages sanitize-real threads
}

as_root=()
scripts/install-dependencies.sh test
log_directory=$(mktemp --directory)
trap 'rm -r "$log_directory"' EXIT
if (($# == 0)); then run_all_stages; else run_stages "$@"; fi
cat "$log_directory/summary"
! grep --quiet FAILED "$log_directory/summary"
