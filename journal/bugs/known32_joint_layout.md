# Two failures in a replacement's last step make a volume unavailable

Status: open

Found by a model that tested the clients' histories under faults.

**Symptom.** If the new replica and one other fail in a replacement's last step, the volume is unavailable
with two copies left. `status` shows two current replicas and `unavailable`. The same failures without the
move cost nothing.

**Cause.** A joint layout needs a quorum of both sets, and can be left only after it has committed.

**Fix.** A direct return to the old layout was [removed](../layout-forks.md), because it could lose writes. Two original members cannot tell an
uncommitted joint layout from one whose successor a restore of etcd has hidden, and under which the two failed members have acknowledged writes.

A second joint generation, of which only the first may return to the old layout, was not built. It would only shorten the window: the second
generation has the same problem, and after it the same two failures take two of the volume's three members.

**Test.** `tests/reproductions/history/known32_joint_layout.py`, which is expected to fail. The result depends
on timing, so a pass does not fail the suite.
