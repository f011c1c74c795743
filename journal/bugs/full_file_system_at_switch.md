# A store of release 0.1 on a full file system never opens after the switch

Status: fixed

Found by a model that tested upgrades and node management.

**Symptom.** After the upgrade's switch, a 0.1 store on a full file system ignores SIGTERM and does not open
again. `status` is `ok` until the node restarts. With two such stores every volume is unreadable, and `volume
delete` cannot free them.

**Cause.** The header's property records are holes in a store of 0.1. `StoreHeader::Repair` retries ENOSPC
without a limit, and both the start and the close wait for it.

**Fix.** Neither a start nor a stop waits for a write of the header that has found the file system full. The store serves at its
old version, as it did before the restart, and raises it when there is space. A stop whose journal has no room for its record
fails after 5 s, which leaves the store as a crash does.

**Test.** `FullFileSystemTest.StoreOfVersion1OpensAndClosesBeforeItsVersionRises`.

**Reproduction.** The script waited for format version 2, and an upgrade now ends at version 3. The adapted script accepts
both.
