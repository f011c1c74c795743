#!/usr/bin/env bash
# Installs the dependencies, builds, and runs the tests and linters. See docs/testing.md.
#   test.sh [STAGE...]   stages: unit, sanitize, threads, cluster, shards, known-issues, fuzz, lint
#                        (default: all), or quick: a sample of them, before a merge
# Every stage runs even if an earlier one fails. $WALBD_CORES limits the number of cores used.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
source scripts/common.sh

# Runs the command $2... unless it has succeeded under the name $1, so that concurrent stages neither
# build at once nor reconfigure a directory whose tests are running.
run_once() {
  local marker_file=$log_directory/$1.done
  shift
  (
    flock 9
    [[ -e $marker_file ]] || { "$@" 9>&- && touch "$marker_file"; }
  ) 9>"$marker_file.lock"
}

build_all() { run_once "$1" build_preset "$1"; }

# Prints the timeout of one test. The simulator's fixed seeds need about 1,500 processor seconds,
# beside other tests, however few cores there are.
get_test_timeout_seconds() {
  local core_count
  core_count=$(get_job_count 1 1)
  echo $((core_count >= 8 ? 1200 : 9600 / core_count))
}

# The summary names the failed tests, because later stages print thousands of lines.
run_ctest() {
  local preset=$1 log_file
  shift
  log_file=$(mktemp --tmpdir="$log_directory")
  build_all "$preset" || return
  ctest --preset "$preset" --parallel "$(get_job_count 1 1024)" --no-tests=error \
    --timeout "$(get_test_timeout_seconds)" --output-log "$log_file" "$@" && return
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
simulated_labels='^(controller|node|protocol|replica|sim_replay|sim_scenario|sim_unit|store|writer)_test$'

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
  run_once threads \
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
    --jobs $(($(get_job_count 1 3072) + 1)))
  if ((EUID == 0)); then "${pytest[@]}"; else sudo "${pytest[@]}"; fi
}

# The black-box tests with the marker `sanitize` are a sample of every subject.
run_quick_tests() {
  local changed_files
  mapfile -t changed_files < <(git diff --name-only --diff-filter=d --merge-base main &&
    git ls-files --others --exclude-standard)
  run_ctest release --exclude-regex RandomRunTest --label-exclude '^long$' &&
    build/walbd_sim --seeds 1..300 --jobs "$(get_job_count 1 1024)" | grep -E 'FAILED| seeds,' &&
    run_black_box_tests $(($(get_job_count 2 4096) + 1)) -m sanitize &&
    { ((${#changed_files[@]} == 0)) || scripts/lint.sh "${changed_files[@]}"; }
}

build_executables() { build_all release && run_once earlier-release scripts/build-releases.sh; }

run_stage() {
  case $1 in
    quick) run_quick_tests ;;
    unit-simulated) run_ctest release --label-regex "$simulated_labels" ;;
    unit-real) run_ctest release --label-exclude "$simulated_labels" ;;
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

# The tests and the fuzzers have timeouts, so they take precedence over run_idle_work.
run_background_work() {
  renice --priority 19 "$BASHPID"
  run_stages unit-simulated sanitize-simulated fuzz
}

# It fills the cores that the other work leaves, as behind the longest simulated test. A build that
# fails here fails again in its stage.
run_idle_work() {
  renice --priority 19 "$BASHPID"
  chrt --idle --pid 0 "$BASHPID" || true
  build_thread_tests || true
  run_stages lint
}

# The scripts of the known issues mostly wait, so `shards` runs beside that stage. Each of the two
# has half of the workers.
run_shards_and_known_issues() {
  local -x WALBD_CORES=$(($(get_job_count 1 1) / 2))
  run_stages shards >"$log_directory/shards" 2>&1 &
  run_stages known-issues
  wait $!
  cat "$log_directory/shards"
}

# The stages on real processes mostly wait, so the work that needs only processor time runs beside
# them at low priority. A loop leaves its thread only for an idle core, so `threads` runs alone.
run_stages_concurrently() {
  local background_id idle_id
  run_stages unit-real
  run_background_work >"$log_directory/background" 2>&1 &
  background_id=$!
  build_executables || true
  run_idle_work >"$log_directory/idle" 2>&1 &
  idle_id=$!
  run_stages cluster
  run_shards_and_known_issues
  wait "$background_id"
  cat "$log_directory/background"
  run_stages sanitize-real
  wait "$idle_id"
  cat "$log_directory/idle"
  run_stages threads
}

# A small machine has no spare cores, and a simulated test at low priority could time out there.
run_all_stages() {
  if (($(get_job_count 1 2048) >= 16)); then
    run_stages_concurrently
  else
    run_stages unit cluster shards known-issues lint fuzz sanitize-simulated sanitize-real threads
  fi
}

as_root=()
scripts/install-dependencies.sh test
log_directory=$(mktemp --directory)
trap 'rm -r "$log_directory"' EXIT
if (($# == 0)); then run_all_stages; else run_stages "$@"; fi
cat "$log_directory/summary"
! grep --quiet FAILED "$log_directory/summary"
