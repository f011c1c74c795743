"""A Linux guest with BusyBox and the project's guest_load.c, controlled by its second serial port.
"""
import base64
import glob
import os
import shutil

from harness import run
from packaged_fleet import KERNEL_DIRECTORY
from vm import FIRST_PCI_SLOT, Qemu

MODULES = "virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci virtio_blk"
# An emulated guest crashes in migrations unless its memory size is not a multiple of 256 KiB.
MEMORY_SIZE = "262152K"
INIT_SCRIPT = f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /dev /proc /sys /tmp
mount -t devtmpfs none /dev; mount -t proc none /proc; mount -t sysfs none /sys
for module in {MODULES}; do insmod /$module.ko; done
exec 3<>/dev/ttyS1
stty raw -echo <&3
echo ready >&3
while read -r script <&3; do
  echo "$script" | base64 -d >/tmp/script
  sh /tmp/script </dev/null >/tmp/output 2>&1
  echo "$? $(base64 -w 0 /tmp/output)" >&3
done
"""


def build_initramfs(cluster):
    root = cluster.root + "/initramfs"
    os.makedirs(root + "/bin")
    shutil.copy("/bin/busybox", root + "/bin")
    for module in MODULES.split():
        for path in glob.glob(f"{KERNEL_DIRECTORY}/**/{module}.ko", recursive=True):
            shutil.copy(path, root)
    source_path = os.path.join(os.path.dirname(__file__), "guest_load.c")
    run(
        "gcc", "-O2", "-static", "-pthread", "-o", root + "/bin/guest_load", source_path, check=True
    )
    open(root + "/init", "w").write(INIT_SCRIPT)
    os.chmod(root + "/init", 0o755)
    run("sh", "-c", 'cd "$0" && find . | busybox cpio -o -H newc >"$0.cpio"', root, check=True)


class LinuxGuest(Qemu):
    def __init__(self, cluster, disks, gateway, is_incoming=False, cpu_count=2):
        """`disks` is a list of (volume, front end, options of `attach-args`)."""

        def make_arguments(directory):
            words = [
                "-smp",
                cpu_count,
                "-kernel",
                glob.glob(KERNEL_DIRECTORY + "/boot/vmlinuz-*")[0],
                "-initrd",
                cluster.root + "/initramfs.cpio",
                "-name",
                "debug-threads=on",
                "-append",
                "console=ttyS0 loglevel=5 no_timer_check cryptomgr.notests",
                "-serial",
                f"file:{directory}/console",
                "-serial",
                f"unix:{directory}/channel",
            ]
            for index, (volume, front_end, options) in enumerate(disks):
                words += cluster.get_disk_arguments(volume, gateway, front_end, *options)
                words[-1] += f",addr={FIRST_PCI_SLOT + index:#x}"
            return words + cluster.get_disk_arguments(disks[0][0], gateway, "nbd", "--vmstate")

        self.gateway = gateway
        super().__init__(cluster, make_arguments, MEMORY_SIZE, is_incoming)

    def wait_for_boot(self):
        while not self.read_line(self.channel).strip().endswith("ready"):
            pass

    def run_script(self, script):
        print(base64.b64encode(script.encode()).decode(), file=self.channel, flush=True)
        reply = self.read_line(self.channel).strip().partition(" ")[2]
        return base64.b64decode(reply).decode(errors="replace")
