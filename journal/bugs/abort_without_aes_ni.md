# Every process aborts on a CPU without AES-NI

Status: fixed

Found by a model that compared walbd with outside specifications.

**Symptom.** Every process aborts on a CPU without AES-NI, such as QEMU's default model. `walbd status` aborts
with `check failed: imb_get_errno(manager) == 0`.

**Cause.** `libipsec-mb` needs SSE4.2, AES-NI and PCLMULQDQ, and nothing checks for them at the start.

**Fix.** Loading a certificate checks the CPU, and fails with the names of the missing instructions. Such a CPU stays unsupported.

**Tests.** `CpuFeaturesTest.ErrorNamesTheMissingInstructions`, and `test_command_names_the_instructions_that_the_cpu_lacks`, which
runs `walbd status` on an emulated Nehalem.
