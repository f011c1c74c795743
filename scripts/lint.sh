#!/usr/bin/env bash
# Checks the format and runs the linters, with warnings as errors.
#   lint.sh           every file that git does not ignore
#   lint.sh FILE...   only these files
# clang-tidy checks a header as part of each source file that includes it. A header that is named
# on the command line is also checked alone.
set -euo pipefail

files=()
repository_root=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
for file in "$@"; do
  files+=("$(realpath --canonicalize-existing --relative-to="$repository_root" "$file")")
done
cd "$repository_root"
source scripts/common.sh

# A whole run checks the batches of the unity build, which parse each header less often.
uses_batches=OFF
if (($# == 0)); then
  uses_batches=ON
  while IFS= read -r -d '' file; do
    if [[ -f $file ]]; then files+=("$file"); fi
  done < <(git ls-files -z --cached --others --exclude-standard)
  if ((${#files[@]} == 0)); then
    echo "error: git lists no files in $repository_root" >&2
    exit 1
  fi
fi

cpp_files=() shell_files=() python_files=() typed_python_files=()
for file in "${files[@]}"; do
  first_line=$(head -c 64 "$file" | tr -d '\0' | sed -n 1p)
  if [[ $file == *.cc || $file == *.h ]]; then
    cpp_files+=("$file")
  elif [[ $file == *.sh || $first_line == '#!'*sh ]]; then
    shell_files+=("$file")
  elif [[ $file == *.py || $first_line == '#!'*python* ]]; then
    python_files+=("$file")
    if [[ ${file##*/} != test_* && ${file##*/} != conftest.py &&
      $file != tests/reproductions/* ]]; then
      typed_python_files+=("$file")
    fi
  fi
done

failed_linters=()

# Runs the function $1 on the remaining arguments, if there are any.
run_linter() {
  local linter=$1
  shift
  if (($# == 0)); then return; fi
  echo "${linter#run_}: $# files"
  "$linter" "$@" || failed_linters+=("${linter#run_}")
}

run_clang_format() { clang-format-19 --dry-run --Werror "$@"; }

run_shellcheck() { shellcheck --external-sources "$@"; }

run_flake8() { /usr/bin/python3 -m flake8 "$@"; }

# Each top-level directory is a separate program with its own package names.
run_mypy() {
  local directory exit_code=0
  for directory in $(printf '%s\n' "${@%%/*}" | sort -u); do
    printf '%s\n' "$@" | grep -E "^$directory(/|\$)" |
      xargs -d '\n' /usr/bin/python3 -m mypy --scripts-are-modules --no-error-summary || exit_code=1
  done
  return "$exit_code"
}

run_clang_tidy() {
  cmake --preset release -B build-lint -DCMAKE_UNITY_BUILD=$uses_batches >/dev/null || return
  local units=("$@")
  if [[ $uses_batches == ON ]]; then
    mapfile -t units < <(jq --raw-output '[.[].file] | unique[]' build-lint/compile_commands.json)
  fi
  # The inner shell prints one file's diagnostics at once, so parallel jobs do not interleave.
  # shellcheck disable=SC2016
  printf '%s\0' "${units[@]}" | xargs -0 -n 1 -P "$(get_job_count 1 1536)" bash -c \
    'output=$(clang-tidy-19 --quiet -p build-lint "$0" 2>&1) || { echo "$output"; exit 1; }'
}

run_linter run_clang_format "${cpp_files[@]}"
run_linter run_shellcheck "${shell_files[@]}"
run_linter run_flake8 "${python_files[@]}"
run_linter run_mypy "${typed_python_files[@]}"
run_linter run_clang_tidy "${cpp_files[@]}"

if ((${#failed_linters[@]} > 0)); then
  echo "Lint failed: ${failed_linters[*]}" >&2
  exit 1
fi
