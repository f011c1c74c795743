#!/usr/bin/env bash
# Builds walbd, starts a three-node cluster on this machine, cuts one node's power under verified
# load, and checks that nothing was lost.
#   demo.sh          remove the cluster afterwards
#   demo.sh --keep   leave it running
# The cluster takes up to 3 GiB in a new directory under $TMPDIR (default /var/tmp).
# $WALBD_DEMO_BASE_PORT selects its ports.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

case "$*" in
  '') keeps_cluster=false ;;
  --keep) keeps_cluster=true ;;
  *)
    echo "usage: $0 [--keep]" >&2
    exit 2
    ;;
esac

readonly volume_count=8
readonly walbd=$PWD/build/walbd
bench_pid=

print_step() { printf '\n== %s\n' "$1"; }

clean_up() {
  if [[ -n $bench_pid ]]; then kill -KILL "$bench_pid" 2>/dev/null || true; fi
  if $keeps_cluster; then return; fi
  if [[ -f $directory/dev.toml ]]; then "$walbd" dev down --dir "$directory"; fi
  rm -rf "$directory"
}

# Runs the command every 0.2 s until it succeeds, for at most $1 seconds.
wait_until() {
  local timeout_s=$1 deadline=$((SECONDS + $1))
  shift
  until "$@" &>/dev/null; do
    if ((SECONDS >= deadline)); then
      echo "error: '$*' did not succeed within $timeout_s s" >&2
      return 1
    fi
    sleep 0.2
  done
}

is_load_measuring_or_finished() {
  grep -q '^measure' "$directory/bench.log" || ! kill -0 "$bench_pid"
}

print_step "Installing dependencies and building"
scripts/build.sh

directory=$(mktemp -d "${TMPDIR:-/var/tmp}/walbd-demo.XXXXXX")
trap clean_up EXIT
trap 'exit 130' INT TERM
export WALBD_CONFIG=$directory/walbd.toml

print_step "Starting etcd, a controller, three nodes and a gateway in $directory"
"$walbd" dev up --dir "$directory" --journal-size 256M \
  ${WALBD_DEMO_BASE_PORT:+--base-port "$WALBD_DEMO_BASE_PORT"} >/dev/null
"$walbd" volume create demo --count "$volume_count" --size 64M
volumes=()
for ((index = 0; index < volume_count; index++)); do volumes+=("demo-$index"); done
load=("$walbd" bench "${volumes[@]}" --overwrite --prefill --read-percent 30 --read-back)

print_step "Durable 4 KiB random writes with 30% reads; every read is checked"
"${load[@]}" --duration 10

print_step "The same load while node1 loses power and returns"
# --volatile-cache makes SIGKILL a power cut. It is slower, so the first run does not use it.
"$walbd" dev stop node1 --dir "$directory"
"$walbd" dev up --dir "$directory" --volatile-cache >/dev/null
wait_until 300 "$walbd" status --check
"${load[@]}" --duration 10 2> >(tee "$directory/bench.log" >&2) &
bench_pid=$!
wait_until 300 is_load_measuring_or_finished
sleep 2
echo "-- SIGKILL to node1: its unsynced writes are lost"
kill -KILL "$(<"$directory/node1/pid")"
sleep 3
echo "-- starting node1"
"$walbd" dev start node1 --dir "$directory"
wait "$bench_pid"
bench_pid=

print_step "Waiting for three current replicas, and comparing them"
wait_until 300 "$walbd" status --check
for volume in "${volumes[@]}"; do
  printf '%s: ' "$volume"
  "$walbd" volume verify "$volume"
done
echo
"$walbd" status

print_step "Attaching a virtual machine"
if $keeps_cluster; then
  printf 'export WALBD_CONFIG=%q\n' "$WALBD_CONFIG"
else
  echo "build/walbd dev up --dir /var/tmp/walbd && export WALBD_CONFIG=/var/tmp/walbd/walbd.toml"
fi
cat <<'EOF'
build/walbd volume create vm1 --size 100G
build/walbd volume attach-args vm1 --memory 2G | xargs qemu-system-x86_64 -accel kvm -cdrom INSTALLER.iso
EOF

printf '\nThe demo passed: no request failed, every read was right, and the replicas are identical.\n'
if $keeps_cluster; then
  printf 'Stop the cluster with: build/walbd dev down --dir %q\n' "$directory"
fi
