# A test of settings took its baseline too early

Status: fixed

Found by a model that repeated it under load.

**Symptom.** `test_change_of_settings_starts_no_epoch` failed 6 of 84 runs.

**Cause.** A plain client's first write starts a second epoch, so it has seq 3. The test took its baseline once seq 2 had committed, and could then count that write among the five later ones.

**Fix.** It waits for seq 3. The assertion is unchanged.

**Test.** The test itself.
