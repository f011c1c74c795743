#!/usr/bin/env bash
# Builds build-0.3/walbd and build-0.4/walbd, the executables of earlier releases, from this
# repository's history, unless they exist. The upgrade tests in tests/cluster run them.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
source scripts/common.sh

build_release() {
  local directory=$PWD/build-$1 release_commit=$2
  if [[ -x $directory/walbd ]]; then return; fi
  if ! git cat-file -e "$release_commit^{commit}"; then
    echo "error: commit $release_commit is missing; use a clone with the whole history" >&2
    exit 1
  fi
  mkdir -p "$directory/source"
  git archive "$release_commit" | tar --extract --directory "$directory/source"
  (cd "$directory/source" &&
    CMAKE_CXX_COMPILER_LAUNCHER=ccache BUILD_TESTING=OFF build_preset release --target walbd)
  mv "$directory/source/build/walbd" "$directory/walbd"
  rm -r "$directory/source"
}

build_release 0.3 cac8521
build_release 0.4 ed6bdb55
