#!/usr/bin/env bash
# Installs the missing Debian 12 packages, as root or through sudo.
#   install-dependencies.sh [build]   what building and running walbd needs
#   install-dependencies.sh test      the same, plus what the tests and linters need
#   install-dependencies.sh package   the build's, plus what scripts/package.sh needs
#   install-dependencies.sh bench     the build's, plus what bench/run needs
#   install-dependencies.sh ceph      the same, plus what bench/run --ceph needs
set -euo pipefail

build_packages=(
  cmake
  etcd-server
  g++
  libabsl-dev
  libcli11-dev
  libfmt-dev
  libipsec-mb-dev
  libisal-dev
  libjemalloc-dev
  libnbd-dev
  libnghttp2-dev
  libprotozero-dev
  libroaring-dev
  libsimdjson-dev
  libspdlog-dev
  libssl-dev
  libsystemd-dev
  libtomlplusplus-dev
  liburing-dev
  libxxhash-dev
  ninja-build
  nlohmann-json3-dev
  pkg-config
  prometheus-cpp-dev
)

test_packages=(
  btrfs-progs
  busybox-static
  clang-19
  clang-format-19
  clang-tidy-19
  cryptsetup-bin
  e2fsprogs
  etcd-client
  fdisk
  fio
  flake8
  fuse3
  git
  iproute2
  libclang-rt-19-dev
  libfuse3-dev
  libgmock-dev
  libgtest-dev
  libnbd-bin
  libvirt-clients
  lintian
  llvm-19
  mypy
  nbdkit
  nftables
  prometheus
  python3-libnbd
  python3-pytest
  python3-pytest-xdist
  python3-tomli-w
  qemu-system-x86
  qemu-utils
  shellcheck
  systemd
  zsh
  sqlite3
)

packaging_packages=(build-essential debhelper)
bench_packages=(fio nbdkit python3-matplotlib)
ceph_packages=(ceph-common ceph-mgr ceph-mon ceph-osd libtcmalloc-minimal4)

case "${1:-build}" in
  build) packages=("${build_packages[@]}") ;;
  test) packages=("${build_packages[@]}" "${packaging_packages[@]}" "${test_packages[@]}") ;;
  package) packages=("${build_packages[@]}" "${packaging_packages[@]}") ;;
  bench) packages=("${build_packages[@]}" "${bench_packages[@]}") ;;
  ceph) packages=("${build_packages[@]}" "${bench_packages[@]}" "${ceph_packages[@]}") ;;
  *)
    echo "usage: $0 [build|test|package|bench|ceph]" >&2
    exit 2
    ;;
esac

if ! command -v dpkg-query >/dev/null; then
  echo "warning: dpkg is not available; install the equivalents of: ${packages[*]}" >&2
  exit 0
fi

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# The tests boot this kernel in QEMU. Installing its package would add it to the host's boot menu.
guest_kernel_directory=/var/cache/walbd-guest-kernel
if [[ ${1:-} == test && ! -d $guest_kernel_directory ]]; then
  run_as_root apt-get -qq update
  kernel_package=$(LC_ALL=C apt-cache depends linux-image-cloud-amd64 |
    awk '$1 == "Depends:" {print $2}')
  echo "Unpacking $kernel_package into $guest_kernel_directory"
  download_directory=$(mktemp --directory)
  chmod 755 "$download_directory"
  (cd "$download_directory" && apt-get -qq download "$kernel_package")
  run_as_root dpkg-deb --extract "$download_directory"/*.deb "$guest_kernel_directory.new"
  run_as_root mv "$guest_kernel_directory.new" "$guest_kernel_directory"
  rm -r "$download_directory"
fi

mapfile -t missing_packages < <(
  comm -23 <(printf '%s\n' "${packages[@]}" | sort) \
    <(dpkg-query --show --showformat='${db:Status-Status} ${Package}\n' |
      awk '$1 == "installed" {print $2}' | sort)
)
if ((${#missing_packages[@]} == 0)); then
  exit 0
fi

echo "Installing ${missing_packages[*]}"
run_as_root apt-get -qq update
run_as_root env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 \
  install --no-install-recommends "${missing_packages[@]}"

# Debian starts these daemons when it installs them. walbd needs only their executables.
declare -A service_of_package=([etcd-server]=etcd [fio]=fio [prometheus]=prometheus)
for package in "${missing_packages[@]}"; do
  service=${service_of_package[$package]:-}
  if [[ -n $service && -d /run/systemd/system ]]; then
    echo "Disabling $service.service, which came with $package and which walbd does not use"
    run_as_root systemctl disable --now "$service.service"
  fi
done
