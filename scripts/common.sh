# shellcheck shell=bash
# Functions shared by the scripts in this directory.

# Prints how many jobs can run at once, at least 1, if each needs $1 cores and $2 MiB of memory.
# $WALBD_CORES limits the number of cores used.
get_job_count() {
  local cores_per_job=$1 mib_per_job=$2 core_limit memory_limit
  core_limit=$((${WALBD_CORES:-$(nproc)} / cores_per_job))
  memory_limit=$(($(awk '/^MemAvailable:/ {print $2}' /proc/meminfo) / 1024 / mib_per_job))
  local job_count=$((core_limit < memory_limit ? core_limit : memory_limit))
  echo $((job_count > 1 ? job_count : 1))
}

# Configures the CMake preset $1 and builds it. The remaining arguments go to `cmake --build`.
build_preset() {
  local preset=$1
  shift
  local -x CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1
  cmake --preset "$preset" --log-level=WARNING -DBUILD_TESTING="${BUILD_TESTING:-ON}" &&
    cmake --build --preset "$preset" --parallel "$(get_job_count 1 1536)" "$@"
}
