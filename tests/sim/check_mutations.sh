#!/usr/bin/env bash
# Shows that the simulator can fail. Applies each deliberate bug to a temporary copy of the source,
# and expects a random seed to report a broken promise. A crash or a timeout does not count. It also
# lists the directed scenarios that fail.
#   check_mutations.sh [PATCH...]   default: tests/mutations/*.patch
# $WALBD_SEEDS is the range of seeds to run. $WALBD_CORES limits the number of cores used.
# $WALBD_SIM_MODE is an option of the simulator, such as --snapshots.
set -euo pipefail
root=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../..")
source "$root/scripts/common.sh"

if (($# == 0)); then set -- "$root"/tests/mutations/*.patch; fi
mapfile -t patches < <(realpath --canonicalize-existing "$@")
((${#patches[@]} == $#)) || exit 2
seeds=${WALBD_SEEDS:-1..1000}

work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
tar --create --directory="$root" --exclude=./.git --exclude='./build*' . | tar --extract --directory="$work_directory"
cd "$work_directory"

build_simulator() {
  build_preset release --target walbd_sim sim_scenario_test >build.log 2>&1 || { cat build.log >&2 && exit 2; }
}

run_simulator() { build/walbd_sim ${WALBD_SIM_MODE:+"$WALBD_SIM_MODE"} --seeds "$seeds" --jobs "$(get_job_count 1 512)" >run.log 2>&1; }

list_failing_scenarios() {
  { build/sim_scenario_test --gtest_filter='*/0' --gtest_brief=1 || true; } 2>&1 |
    sed --quiet --regexp-extended 's|^\[  FAILED  \] [^.]*\.([A-Z][0-9]+).*|\1|p' | sort --unique --version-sort |
    paste --serial --delimiters=' '
}

build_simulator
if ! run_simulator; then
  grep FAILED run.log >&2
  echo "error: seeds $seeds fail without a mutation" >&2
  exit 2
fi
failing_scenarios=$(list_failing_scenarios)
if [[ -n $failing_scenarios ]]; then
  echo "error: scenarios $failing_scenarios fail without a mutation" >&2
  exit 2
fi

exit_code=0
for patch_file in "${patches[@]}"; do
  patch --strip=1 --quiet --no-backup-if-mismatch --input="$patch_file"
  build_simulator
  run_simulator || true
  name=$(basename "$patch_file" .patch)
  if grep -E 'FAILED: [^:]*(:1)?: (wrong hole: )?P[1-79]|FAILED: P[1-79]' run.log >violations.log; then
    echo "$name: caught by $(wc -l <violations.log) of seeds $seeds"
    sort --key=2n violations.log | sed --quiet '1s/^\(.\{0,150\}\).*/  \1/p'
  else
    echo "$name: NOT CAUGHT by seeds $seeds"
    exit_code=1
  fi
  echo "  failing scenarios: $(list_failing_scenarios)"
  patch --strip=1 --quiet --no-backup-if-mismatch --reverse --input="$patch_file"
done
exit "$exit_code"
