#!/usr/bin/env bash
# Installs the build dependencies and builds the optimized executable build/walbd.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
source scripts/common.sh

scripts/install-dependencies.sh build
BUILD_TESTING=OFF build_preset release
echo "Built $PWD/build/walbd"
