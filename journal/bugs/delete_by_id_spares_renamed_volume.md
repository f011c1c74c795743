# A DELETE by id succeeds and spares a renamed volume

Status: fixed

Found by a model that tested the API and its connectors.

**Symptom.** `DELETE /volumes/old?id=ID` returned 204 after a rename, and the volume stayed.

**Cause.** A name without a record was taken for a deleted volume.

**Fix.** If a name has lost the volume that it stands for, `ExplainMissingVolume` looks for the id. The result is `conflict` if the volume has another name.
That covers a rename during any request.

**Cost.** None.

**Test.** `test_request_with_an_id_affects_no_other_volume`.
