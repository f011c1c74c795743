# Every process aborts on a CPU without AES-NI

Status: open

Found by a model that compared walbd with outside specifications.

**Symptom.** Every process aborts on a CPU without AES-NI, such as QEMU's default model. `walbd status` aborts
with `check failed: imb_get_errno(manager) == 0`.

**Cause.** `libipsec-mb` needs SSE4.2, AES-NI and PCLMULQDQ, and nothing checks for them at the start.

**Fix.** No fix has been tried yet.

**Test.** No test shows it, because it needs another CPU. `qemu-user` can emulate one, but lacks system calls
that walbd needs.
