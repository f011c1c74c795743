#!/usr/bin/env bash
# Builds build-0.1/walbd, the executable of release 0.1, from this repository's history, unless it
# exists. tests/cluster/test_upgrade.py runs it.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
source scripts/common.sh

readonly release_commit=83ce2f7 directory=$PWD/build-0.1
if [[ -x $directory/walbd ]]; then exit 0; fi
if ! git cat-file -e "$release_commit^{commit}"; then
  echo "error: commit $release_commit is missing; use a clone with the whole history" >&2
  exit 1
fi

mkdir -p "$directory/source"
git archive "$release_commit" | tar --extract --directory "$directory/source"
(cd "$directory/source" && BUILD_TESTING=OFF build_preset release --target walbd)
mv "$directory/source/build/walbd" "$directory/walbd"
rm -r "$directory/source"
