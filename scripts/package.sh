#!/usr/bin/env bash
# Builds the Debian package.
#   package.sh                                    installs the dependencies, builds, writes to build/
#   package.sh BUILD_DIRECTORY OUTPUT_DIRECTORY   packages an existing build
set -euo pipefail
repository_root=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")

if (($# == 0)); then
  "$repository_root/scripts/install-dependencies.sh" package
  "$repository_root/scripts/build.sh"
  set -- "$repository_root/build" "$repository_root/build"
elif (($# != 2)); then
  echo "usage: $0 [BUILD_DIRECTORY OUTPUT_DIRECTORY]" >&2
  exit 2
fi
build_directory=$(realpath --canonicalize-existing "$1")
output_directory=$(realpath --canonicalize-existing "$2")

# dpkg-buildpackage writes into the source directory and its parent.
staging_directory=$(mktemp --directory)
trap 'rm -rf "$staging_directory"' EXIT
mkdir "$staging_directory/walbd"
cp --recursive --dereference "$repository_root/debian" "$staging_directory/walbd"
(cd "$staging_directory/walbd" &&
  WALBD_BUILD_DIRECTORY=$build_directory dpkg-buildpackage --build=binary --no-sign)
mv --verbose "$staging_directory"/*.deb "$output_directory"
