# A late request changes a new volume of the same name

Status: fixed

Found by a model that tested the API and its connectors.

**Symptom.** A grant and a snapshot's deletion timed out on a paused controller, and later ran on another tenant's volume of that name. Both routes refused the
parameter `id`.

**Cause.** Each step of a request looked the volume up by its name.

**Fix.** A name stands for one volume id for a whole request or command: the one in `id`, which every route of an existing volume accepts, or the first one that
it reads. A request without `id` is stopped by the check of its connection ([late commands](../late-commands.md)).

**Cost.** A request whose `id` has neither that name nor a tombstone lists the catalog once.

**Test.** `PausePointTest` (`*_ReuseName`), and `test_request_with_an_id_affects_no_other_volume`.
