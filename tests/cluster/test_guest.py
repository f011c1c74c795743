"""A Linux guest uses a volume as its disk, with the arguments from `volume attach-args`."""

import contextlib
import hashlib
import random

import pytest

from harness.cluster import MIB
from harness.guest import Guest, build_initramfs, get_attach_arguments
from harness.volume import connect

FRONT_ENDS = ("vhost-user", "nbd")


@pytest.fixture
def boot_guest(cluster, directory):
    with contextlib.ExitStack() as stack:
        def boot(initramfs, volume, front_end):
            arguments = get_attach_arguments(cluster, volume.name, front_end)
            guest = stack.enter_context(contextlib.closing(Guest(directory, initramfs, arguments)))
            guest.wait_for_boot()
            return guest

        yield boot


@pytest.mark.parametrize("front_end", FRONT_ENDS)
def test_disk_properties_and_commands(volume, directory, boot_guest, front_end):
    content = random.randbytes(8 * MIB)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(content, 0)
    guest = boot_guest(build_initramfs(directory, ["blkdiscard"]), volume, front_end)

    assert guest.run("cd /sys/block/vda; cat size ro queue/physical_block_size queue/write_cache "
                     "serial; echo; ls mq").splitlines() == [
        str(volume.size // 512), "0", "4096", "write through", volume.name, "0", "1"]
    assert guest.run("dd if=/dev/vda bs=4M count=2 iflag=direct status=none | md5sum").split()[
        0] == hashlib.md5(content).hexdigest()
    guest.run(f"""
        taskset 1 dd if=/dev/vda of=/dev/vda bs=4M count=1 seek=2 iflag=direct oflag=direct
        taskset 2 dd if=/dev/vda of=/dev/vda bs=512 count=3 seek=9 iflag=direct oflag=direct
        /usr/sbin/blkdiscard --offset {MIB} --length {MIB} /dev/vda
        /usr/sbin/blkdiscard --zeroout --offset {3 * MIB + 512} --length {MIB} /dev/vda""")
    guest.assert_no_io_errors()
    guest.close()

    expected = bytearray(content + content[:4 * MIB])
    expected[9 * 512:12 * 512] = content[:3 * 512]
    expected[MIB:2 * MIB] = expected[3 * MIB + 512:4 * MIB + 512] = bytes(MIB)
    with connect(volume.get_uri()) as handle:
        assert handle.pread(len(expected), 0) == expected
