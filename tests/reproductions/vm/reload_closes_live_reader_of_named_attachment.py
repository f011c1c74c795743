"""A gateway reload closes the `--live` reader of a volume that a named attachment's client holds.

That client is not a VM. `--control` connects it without a name.
"""
import nbd

from harness import BLOCK
from vm import IS_CONTROL, run_main
from vm_operations import create_cluster, create_volume, reload_gateway


def main():
    with create_cluster() as cluster:
        create_volume(cluster, "data")
        export_name = "data"
        if not IS_CONTROL:
            cluster.run_command("attachment", "create", "data", "job-1", "--gateway", "gateway0")
            export_name = f"data@{cluster.status()['volumes'][0]['id']}:job-1"
        writer = cluster.connect(export_name)
        writer.pwrite(b"a" * BLOCK, 0)
        reader = cluster.connect("data@live")
        reload_gateway(cluster, "gateway0")
        writer.pwrite(b"b" * BLOCK, 0)
        try:
            assert reader.pread(BLOCK, 0) == b"b" * BLOCK
        except nbd.Error as error:
            return f"the idle reader's connection on the Unix socket was closed: {error}"


run_main(main)
