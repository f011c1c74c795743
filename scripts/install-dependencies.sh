#!/usr/bin/env bash
# Installs the missing Debian 12 packages, as root or through sudo.
#   install-dependencies.sh [build]   what building and running walbd needs
#   install-dependencies.sh test      the same, plus what the tests and linters need
#   install-dependencies.sh package   the build's, plus what scripts/package.sh needs
#   install-dependencies.sh bench     the build's, plus what bench/run needs
#   install-dependencies.sh ceph      the same, plus what bench/run --ceph needs
set -euo pipefail

build_packages=(
  ccache
  cmake
  etcd-server
  g++
  libabsl-dev
  libboost-dev
  libcli11-dev
  libfmt-dev
  libipsec-mb-dev
  libisal-dev
  libjemalloc-dev
  libnbd-dev
  libnghttp2-dev
  libnl-genl-3-dev
  libprotozero-dev
  libpugixml-dev
  libroaring-dev
  libsimdjson-dev
  libspdlog-dev
  libssl-dev
  libsystemd-dev
  libtomlplusplus-dev
  liburing-dev
  libxxhash-dev
  libzstd-dev
  mold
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
  curl
  dmsetup
  e2fsprogs
  etcd-client
  faketime
  fdisk
  fio
  flake8
  fuse3
  git
  iproute2
  jq
  libclang-rt-19-dev
  libfuse3-dev
  libgmock-dev
  libgtest-dev
  libnbd-bin
  libreaderwriterqueue-dev # For release 0.3, which the upgrade tests build.
  libvirt-clients
  libvirt-daemon # Only executables. The services are in libvirt-daemon-system.
  libvirt-daemon-driver-qemu
  lintian
  llvm-19
  mtools
  mypy
  nbdkit
  nftables
  openapi-specification
  openssl
  ovmf
  prometheus
  python3-grpcio
  python3-jsonschema
  python3-libnbd
  python3-protobuf
  python3-pytest
  python3-pytest-xdist
  python3-tomli-w
  qemu-system-x86
  qemu-user
  qemu-utils
  shellcheck
  systemd
  systemd-boot-efi
  xfsprogs
  zsh
  sqlite3
)

packaging_packages=(build-essential debhelper)
bench_packages=(fio iproute2 nbdkit nftables python3-matplotlib)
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

# Runs `DOWNLOAD_FUNCTION` in an empty directory, and unpacks the packages that it leaves there.
#   unpack_packages DIRECTORY DOWNLOAD_FUNCTION
unpack_packages() {
  [[ ! -d $1 ]] || return 0
  echo "Unpacking packages into $1"
  run_as_root apt-get -qq update
  local download_directory package
  download_directory=$(mktemp --directory)
  chmod 755 "$download_directory"
  (cd "$download_directory" && "$2")
  for package in "$download_directory"/*.deb; do
    run_as_root dpkg-deb --extract "$package" "$1.new"
  done
  run_as_root mv "$1.new" "$1"
  rm -r "$download_directory"
}

download_guest_kernel() {
  apt-get -qq download "$(LC_ALL=C apt-cache depends linux-image-cloud-amd64 |
    awk '$1 == "Depends:" {print $2}')"
}

# It includes every library, and comes from the mirror that apt already uses.
download_debian_13_qemu() {
  local mirror
  # shellcheck disable=SC2016
  mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | sort -u | sed -n 1p)
  echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror trixie main" \
    >sources.list
  mkdir -p lists/partial
  local apt_get=(apt-get -qq -o Dir::Etc::SourceList="$PWD/sources.list" -o Dir::Etc::SourceParts=-
    -o Dir::State::Lists="$PWD/lists" -o Dir::State::status=/dev/null -o Dir::Cache="$PWD"
    -o Dir::Cache::archives="$PWD" -o Debug::NoLocking=true)
  "${apt_get[@]}" update &&
    "${apt_get[@]}" install --download-only --no-install-recommends qemu-system-x86
}

download_libvirt_files() {
  apt-get -qq download apparmor libvirt-daemon-system libvirt-daemon-system-systemd
}

# Installing these would change the host's boot menu, replace its QEMU, and start daemons.
if [[ ${1:-} == test ]]; then
  unpack_packages /var/cache/walbd-guest-kernel download_guest_kernel
  unpack_packages /var/cache/walbd-qemu-10 download_debian_13_qemu
  unpack_packages /var/cache/walbd-libvirt download_libvirt_files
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
