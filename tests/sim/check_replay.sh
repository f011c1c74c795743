#!/usr/bin/env bash
# Checks that seeds replay exactly in separate processes, whose address layouts and hash table salts
# differ. The complete log, with every request and event, is compared.
#   check_replay.sh WALBD_SIM FIRST_SEED LAST_SEED
set -euo pipefail

hash_log() { "$1" --seed "$2" -vvv | sha256sum; }

previous_hash=
for seed in $(seq "$2" "$3"); do
  first_hash=$(hash_log "$1" "$seed")
  second_hash=$(hash_log "$1" "$seed")
  if [[ $first_hash != "$second_hash" ]]; then
    echo "error: two runs of seed $seed differ" >&2
    exit 1
  fi
  if [[ $first_hash == "$previous_hash" ]]; then
    echo "error: seed $seed gives the same log as the seed before it" >&2
    exit 1
  fi
  previous_hash=$first_hash
done
