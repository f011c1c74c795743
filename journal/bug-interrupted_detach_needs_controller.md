# An interrupted forced detach makes an attach wait for a controller

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** After an interrupted `takeover` or `detach --force`, a confined gateway's attach waits for a
controller. One replica alone records a VM of a gateway without a grant. The failed command can also take
effect later.

**Cause.** The other replicas do not accept that record from a confined gateway.

**Fix.** Three fixes were [rejected](simulator.md). A running controller ends the wait.

**Test.** It has no expected failure yet. Only the simulator has shown it, with seed 2196789, since the
command must stop between two replicas' replies.
