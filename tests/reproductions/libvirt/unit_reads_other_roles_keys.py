"""The packaged units do not keep one role from another's keys and data.

Steps: on one machine, run walbd-controller, walbd-node and walbd-gateway as docs/installation.md
describes. Run a probe in the gateway's unchanged sandbox (as its ExecReload). It opens the other
roles' files through /proc/PID/root of their processes.
Expected: it can read neither role's keys, and can open the node's store for neither reading nor
writing.
Actual: it reads the controller's and the node's key.pem and layout-key.pem, and opens the store for
writing.
With --control the probe uses only the plain paths, which the sandbox hides.
"""
import hashlib
from packaged_fleet import *

PROBE_SCRIPT = """
for prefix in %s; do
  for path in controller/key.pem controller/layout-key.pem node/key.pem node/layout-key.pem; do
    digest=$(sha256sum <"$prefix/etc/walbd/$path") && echo "probe read $path $digest"
  done
  store=$prefix/var/lib/walbd/store0.img
  [ -f "$store" ] && (exec 3<>"$store") && echo "probe opened store0.img read-write"
done 2>/dev/null
exit 0
"""


def main():
    with Fleet(gateway_user="walbd", has_libvirt=False) as fleet:
        host = fleet.hosts[0]
        host.write_file("/probe", PROBE_SCRIPT % ("/" if IS_CONTROL else "/proc/[0-9]*/root"))
        host.write_file(
            "/etc/systemd/system/walbd-gateway.service.d/probe.conf",
            "[Service]\nExecReload=/bin/sh /probe\n",
        )
        host.run_shell("systemctl daemon-reload; systemctl reload walbd-gateway")
        results = [
            line.split()[1:]
            for line in host.read_log("walbd-gateway", 50).splitlines()
            if "probe " in line
        ]
        for action, path, digest, *_ in results:
            note(action, path, digest[:16])
            if action == "read":
                issued_path = path.replace("controller/", "controller0/").replace(
                    "node/", "store0/"
                )
                assert (
                    digest
                    == hashlib.sha256(
                        open(f"{fleet.shared}/fleet/{issued_path}", "rb").read()
                    ).hexdigest()
                )
        return results and "the gateway's sandbox reaches " + ", ".join(
            result[1] for result in results
        )


run_main(main)
