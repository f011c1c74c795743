# VMs that the gateway cannot tell apart write one volume

Status: partly fixed

Found by reading. The manual lists it as a limit of P7.

**Symptom.** Two VMs both write a volume if they reach one gateway through the same proxy, or on TCP. So do two NBD VMs without a volume id
in their export names, if `/proc` hides them.

**Cause.** A VM is the peer process of a Unix socket. Any other client is a plain one, and those share a session.

**Fix.** A named attachment identifies such a VM by the operator's word. A client that names a volume by its id, and whose process the
gateway cannot identify or inspect, is refused with a message that names `walbd attachment create`.

**What remains.** The gateway cannot recognize a VM that uses a plain name on TCP, or that is behind a local proxy. NBD has no field that names the client, and two VMs with the same arguments send the same bytes from the
same address and certificate. One client's second connection, or its reconnect while the old one is half open, must be admitted, and cannot be told
from the second VM. Allowing one connection at a time would break both, and would still admit the second VM while the first is
disconnected. A token in the export name [was rejected](../vm-identity.md), because it is copied with the VM's definition.
Two TCP clients may differ in address or certificate, but neither shows that a client is a VM, and plain clients on several hosts must share a volume.
Nor does a closed TCP connection show whether its VM has exited, so the attachment could end only by a timeout, which admits the second writer again.

A QEMU with a plain name that `/proc` hides cannot be recognized either. `qemu-system` and `qemu-io` share their NBD client, so they send the same bytes, and
can have the same user, cgroup and security label. A process id and a pidfd, which remain, do not name the program. Two hidden `qemu-io` processes must share a volume, so two
hidden VMs do. Refusing every hidden client would stop `nbdcopy` and fio in any container. The arguments of `volume attach-args` have the volume's id, and are refused.

**Tests.** `test_second_vm_behind_a_proxy_is_refused_without_an_attachment` and `test_second_vm_with_a_plain_name_is_refused_although_proc_hides_it` in
`tests/cluster/test_named_attachments.py`, which are expected to fail.
