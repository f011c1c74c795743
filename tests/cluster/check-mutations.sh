#!/usr/bin/env bash
# Shows that the black-box suite fails on each deliberate bug in tests/mutations.
#   check-mutations.sh [NAME...]   the default is every patch
# It works on a copy of the source tree. For each patch, the selected tests must pass without it and
# fail with it. The exit code is 0 only if every bug was caught. Run it as root, so that no test is
# skipped.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
source scripts/common.sh

# The tests that should catch each bug, as a pytest -k expression. The default is the whole suite.
declare -A tests_of_mutation=(
  [acknowledge-after-one-replica]='r1_one_replica or gateway_in_minority'
  [copied-disk-votes]='r17_copies_are_refused_while or r17_disks_of_all_crashed'
  [empty-disk-votes]='r9_disk_that_forgot or two_lost_disks'
  [fenced-vm-returns]='forcing_command_fences_a_vm'
  [flush-older-version-over-newer]='s2_journal'
  [free-journal-before-checkpoint-sync]='stalled_checkpoint'
  [missing-journal-sync]='then_loss_of_one_disk'
  [read-without-epoch-confirmation]='r10_fenced_gateway'
  [skip-replay-entry]='briefly_absent_replica'
)

if (($# == 0)); then
  mapfile -t names < <(basename --suffix=.patch tests/mutations/*.patch)
  set -- "${names[@]}"
fi

log_directory=$PWD/build/mutation-logs
source_copy=$(mktemp --directory)
trap 'rm -rf "$source_copy"' EXIT
mkdir -p "$log_directory"
git ls-files -z --cached --others --exclude-standard | xargs -0 cp --parents -t "$source_copy"
cd "$source_copy"

# Builds the copy, runs the tests of mutation $1 with output to the file $2, and prints pytest's
# exit code: 0 if all tests passed and 1 if some failed.
run_tests() {
  if ! build_preset release --target walbd nbd_history power_cut_fs >"$2" 2>&1; then
    echo "error: the build failed; see $2" >&2
    return 1
  fi
  local exit_code=0
  /usr/bin/python3 -m pytest tests/cluster -k "${tests_of_mutation[$1]:-test}" \
    --numprocesses "$(get_job_count 3 4096)" >"$2" 2>&1 || exit_code=$?
  echo "$exit_code"
}

missed_count=0
for name in "$@"; do
  baseline_exit_code=$(run_tests "$name" "$log_directory/$name.baseline.log")
  git apply "tests/mutations/$name.patch"
  mutant_exit_code=$(run_tests "$name" "$log_directory/$name.log")
  git apply --reverse "tests/mutations/$name.patch"
  if ((baseline_exit_code == 0 && mutant_exit_code == 1)); then
    echo "$name: caught"
    grep -E '^(FAILED|ERROR) ' "$log_directory/$name.log" | sed 's/^/  /'
  else
    echo "$name: NOT CAUGHT (pytest exited with $baseline_exit_code without the patch and" \
      "$mutant_exit_code with it)"
    missed_count=$((missed_count + 1))
  fi
done
echo "The logs are in $log_directory"
((missed_count == 0))
