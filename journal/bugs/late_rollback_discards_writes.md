# A timed-out rollback runs later and erases writes

Status: fixed

Found by a model that tested the API and its connectors.

**Symptom.** A rollback request timed out on a paused controller. The client repeated it elsewhere and wrote. The resumed controller rolled back again.

**Cause.** A controller ran a request of any age, whether its client still waited or not.

**Fix.** Every commit of an API request confirms that the client's connection is open, after the state was read and before the commit on that state ([late
commands](../late-commands.md)). A rollback's attach is refused if a client has written since the rollback's first inspection.

**Cost.** A client must keep its connection open in both directions until the response. Where the API listens beyond loopback, each commit waits for one TCP
acknowledgment.

**Test.** `PausePointTest` (`PostRollback_*`), and `test_rollback_whose_client_has_left_discards_no_later_write`.
