# Pages of the manual contradicted each other

Status: fixed

Found by a model that compared the manual of release 0.2 with its promises.

**Symptom.** Two pages gave different answers to each of the questions below.

**Cause.** A change or a new limit was recorded on one page, and not on the others that state the same rule.

**Fix.** Each page now says what the code does. Where that breaks a promise, the promise stays, and the page links to the open bug.

| Question | Answer | Code or bug |
|---|---|---|
| Is an old replica kept without room? | Not if the other two are intact. The repair then overwrites a suspect replica, or deletes a former member. | `controller/volume_repair.cc` |
| Do writes wait for a slow replica? | They are paced to a moderately slower one. They must not wait for a far slower one, but can under load. | `writer/lag_limiter.cc`, [open](slow_node_delays_writes.md) |
| Does a stopping gateway complete requests? | It closes its connections first, and completes them without a reply, for up to 10 s. | `gateway/export_router.cc` |
| Can a fenced VM return? | It must not. The replicas record the last 32, and the gateway's list refuses an earlier one's disk, unless that list is lost. A [forced recovery](known19_recovery_readmits_vm.md) readmits none. | `writer/ownership_policy.cc`, [open](known7_lost_list_readmits_vm.md) |
| Does `attach-args` always have the id? | Not at format version 1, or if a socket's path would be too long. The gateway's list then records the volume, unless it is lost. | `cli/volume/attach_command.cc`, [open](known7_lost_list_readmits_vm.md) |
| Does an attach need a controller? | It must not. A confined gateway's could wait for one after an interrupted command. | [fixed since](interrupted_detach_needs_controller.md) |
| Does a timeout free a volume? | A plain client's, yes. It must not free a VM's, but a paused VM's closed socket does after 3 s. | [open](paused_vm_loses_volume.md) |
| What are a store's overhead and replica limit? | Both follow from the checkpoint log's size, which depends on the journal's size too. | `store/superblock.cc`, `store/store.cc` |

**Test.** None, because only the manual changed.
