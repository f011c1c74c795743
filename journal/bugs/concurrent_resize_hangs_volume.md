# A resize that lost a race for space made its volume hang

Status: fixed

**Found by** a model that tested backup and restore.

**Symptom.** Two resizes each fitted, but not both. One exited 1, and its volume could not be attached until space was freed.

**Cause.** The size was recorded on the evidence of a survey, before any store had reserved it. The replicas then refused the layout, and every writer that brought it.

**Fix.** `ReserveSize` reserves the size on each member before the commit, in the order of the store ids, so that one of two competitors wins. After a refusal it ends
those reservations. A reservation belongs to one generation and is kept in memory, so it needs no new record on disk, and a restart frees a forgotten one.

**Rejected.** Going back to the old size in a later generation: one replica or a writer may already have the new one.

**Cost.** Three more round trips. An interrupted command leaves its reservation until the volume's next change. A node that restarts between the reservation and the layout's
arrival loses it, as does one of 0.2: if another volume takes the space just then, one such member is replaced, and with two the volume waits for space.

**Tests.** `ResizeTest.ResizeThatLosesARaceForSpaceChangesNothing` and `ResizeTest.ResizeThatTheLastStoreRefusesKeepsNoReservation`.
