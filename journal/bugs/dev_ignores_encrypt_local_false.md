# `dev up --encrypt-local=false` still encrypts

Status: fixed

Found by a model that measured [the cost of the fixes](../cost-of-fixes.md).

**Symptom.** The generated `walbd.toml` files lack `encrypt_local`, whose default is true. The benchmark rows without TLS, and the cluster
tests that ask for plaintext, therefore run encrypted.

**Cause.** `FormatFlag` in `cli/dev/layout.cc` omits a false value, because release 0.1 refuses a key that it does not know. That is only
correct for a key whose default is false, and [this one's has changed](same_host_connection_unprotected.md).

**Fix.** The key is always written. Release 0.1 knows this one. The cluster tests' harness now leaves it at each release's default.

**Test.** `test_dev_up_disables_local_encryption` in `test_process_environment.py`. It checks the files, not the traffic.
