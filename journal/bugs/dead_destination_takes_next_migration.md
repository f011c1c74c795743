# A dead destination took the volume at the next migration

Status: fixed

Found by a model that tested virtual machines (`dead_destination_takes_next_migration`). The destination's host died, the migration was retried to another
host, and the source's exit gave the volume to the dead one.

The first destination stayed recorded and kept the next one out. `handover start` now refuses in that state, and names the command that fences it. Fencing it
unasked was rejected, because it may be the running VM.

Cost: one more command after a destination's host has died.

Test: `test_handover_does_not_start_beside_the_destination_of_a_dead_host` in `tests/cluster/test_vm_handover.py`.

Reproduction: the script's second `handover start` is now refused. The adapted script runs the `detach --force --from` that
the refusal names, and repeats the command.
