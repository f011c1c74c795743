# At the open file limit, a fenced VM returned as a plain client

Status: fixed

Found by a model that tested clients (`qemu_plain_without_descriptors`). With one free descriptor in the gateway, a fenced QEMU without the
volume's id in its export name reconnected and overwrote another VM's write.

A failure to open the process or its command line counted as "no VM". A lack of descriptors or memory now fails the open, for plain clients too.

Test: `test_fenced_vm_is_no_plain_client_at_the_open_file_limit` in `tests/cluster/test_vm_identity.py`.
