"""`cluster renew` after a CA replacement takes etcd down.

Steps: deploy three etcd members as docs/deployment.md says. Replace the CA as docs/security.md
says; the machines keep their `etcd-peer/` directories. Run `walbd cluster renew` in the new
directory and copy each printed file over the old one. Restart one etcd member, and then a second
one.

Expected: the members rejoin, and `walbd status` and attaching a volume keep working.
Actual: `renew` prints `etcdN/etcd-peer/cert.pem` for a key and a peer CA that no member has. The
restarted members exit with "private key does not match public key", and etcd has no quorum.

--control leaves the CA replacement out.
"""
import os
import time
from fleet import *


def main():
    with Fleet(etcd_count=3) as fleet:
        fleet.create_volume("vm1")
        if not IS_CONTROL:
            fleet.replace_ca()
        assert wait_until(fleet.is_everything_up, 30), "the cluster is unhealthy before the renewal"
        renewal = print_result(
            run_command(WALBD, "cluster", "renew", "--dir", fleet.directory, check=True)
        )
        for path in renewal.stdout.split():
            name, _, file_name = os.path.relpath(path, fleet.directory).partition("/")
            if name in fleet.roles:
                fleet.install(name, file_name)
        log("status after the copy:", fleet.get_status()["health"])
        for name in fleet.etcd_members[:2]:
            fleet.restart(name)
            time.sleep(6)
            if not expect(fleet.is_running(name), f"{name} runs after its restart"):
                fleet.print_log(name, 1, "does not match")
        expect(print_result(fleet.cli("status")).returncode == 0, "walbd status works")
        result = call_with_timeout(20, lambda: len(fleet.connect("vm1").pread(BLOCK_SIZE, 0)))
        expect(result == BLOCK_SIZE, f"a client attaches and reads: {result}")


run_test(main)
