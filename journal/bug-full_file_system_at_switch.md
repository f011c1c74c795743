# A store of release 0.1 on a full file system never opens after the switch

Status: open

Found by a model that tested upgrades and node management.

**Symptom.** After the upgrade's switch, a 0.1 store on a full file system ignores SIGTERM and does not open
again. `status` is `ok` until the node restarts. With two such stores every volume is unreadable, and `volume
delete` cannot free them.

**Cause.** The header's property records are holes in a store of 0.1. `StoreHeader::Repair` retries ENOSPC
without a limit, and both the start and the close wait for it.

**Fix.** No fix has been tried yet. One option: allocate the records when the store is first opened, and delay
the switch until then.

**Test.** `tests/reproductions/upgrade/full_file_system_at_switch.py`, which is expected to fail.
