"""Three containers with systemd, the walbd Debian package and libvirtd, set up by
docs/deployment.md.

$WALBD is packaged with $WALBD_SOURCE/scripts/package.sh, unless $WALBD_PACKAGE names a package.
Needs root, libvirt-daemon, libvirt-daemon-driver-qemu and the project's test dependencies.
"""
import base64
import glob
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import uuid

from harness import WALBD, note, run, wait_for

IS_CONTROL = "--control" in sys.argv
LIBVIRT_UNITS = "/var/cache/walbd-libvirt/lib/systemd/system"
KERNEL_DIRECTORY = "/var/cache/walbd-guest-kernel"
MODULES = (
    "virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci virtio_blk button"
    " evdev".split()
)
# Runs as process 1. /proc/sys and /sys are read-only, so systemd cannot change the machine.
CONTAINER_SCRIPT = """
root=$0 shared=$1 name=$2
mount --bind "$root" "$root" && cd "$root"
for path in /usr /var/lib/dpkg; do
  mkdir -p ".$path" "$root.upper$path" "$root.work$path"
  mount -t overlay -o "lowerdir=$path,upperdir=$root.upper$path,workdir=$root.work$path" \
    none ".$path"
done
mount --bind units usr/lib/systemd/system
mount -t tmpfs none usr/lib/systemd/system-generators
mkdir -p dev proc run sys tmp var/tmp var/log shared var/cache/walbd-guest-kernel
ln -sfT /run var/run
mount --bind -o ro /var/cache/walbd-guest-kernel var/cache/walbd-guest-kernel
mount -t tmpfs -o mode=755 none run
mount -t tmpfs -o mode=755 none dev
for device in null zero full random urandom tty; do cp -a "/dev/$device" dev; done
mkdir dev/pts dev/shm; ln -s /proc/self/fd dev/fd
mount -t devpts -o newinstance,ptmxmode=666 none dev/pts && ln -s pts/ptmx dev/ptmx
mount -t tmpfs none dev/shm
mount --bind "$shared" shared
mount -t proc none proc
mount --bind -o ro proc/sys proc/sys
mount -t sysfs -o ro none sys
mount -t cgroup2 none sys/fs/cgroup
hostname "$name"
pivot_root . tmp && umount --lazy /tmp && mount --make-rshared /
chmod 1777 /tmp /var/tmp
exec env -i container=test /usr/lib/systemd/systemd --unit=multi-user.target --log-target=null
"""
# An emulated guest crashes in migrations unless its memory has an odd size.
# libvirt rounds that up.
EMULATOR_SCRIPT = """#!/bin/bash
arguments=()
for argument; do
  [[ $argument == 257 ]] && argument=262152K
  arguments+=("${argument/:269484032/:268443648}")
done
exec /usr/bin/qemu-system-x86_64 "${arguments[@]}"
"""
GUEST_SCRIPT = f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /dev /proc /sys /tmp
mount -t devtmpfs none /dev; mount -t proc none /proc; mount -t sysfs none /sys
for module in {" ".join(MODULES)}; do insmod /$module.ko; done
for event in /dev/input/event*; do (dd if=$event bs=24 count=1 of=/dev/null; poweroff -f) & done
exec 3<>/dev/ttyS1
stty raw -echo <&3
echo guest is ready
while read -r tag script <&3; do
  echo "$script" | base64 -d >/tmp/script
  sh /tmp/script </dev/null >/tmp/output 2>&1
  echo "$tag $(base64 -w 0 /tmp/output)" >&3
done
"""


def get_option(name, default):
    return sys.argv[sys.argv.index(name) + 1] if name in sys.argv else default


def run_main(main):
    """Exits 1 if `main` returns a description of the bug, 0 if it returns None, and 2 if it
    raises."""
    try:
        violation = main()
    except BaseException:
        traceback.print_exc()
        print("SET-UP FAILURE", flush=True)
        os._exit(2)
    print(f"BUG: {violation}" if violation else "OK: the promise holds", flush=True)
    os._exit(1 if violation else 0)


def write_file(path, text):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "w") as file:
        file.write(text)


class Host:
    def __init__(self, fleet, name):
        self.fleet, self.name, self.root = fleet, name, f"{fleet.root}/{name}"
        self.process = None
        self.write_file(
            "/etc/passwd", "root:x:0:0::/:\nlibvirt-qemu:x:64055:104::/var/lib/libvirt:\n"
        )
        self.write_file(
            "/etc/group",
            (
                "root:x:0:\nkvm:x:104:libvirt-qemu\nlibvirt:x:105:\n"
                "libvirt-qemu:x:64055:libvirt-qemu\n"
            ),
        )
        self.write_file("/etc/machine-id", uuid.uuid4().hex + "\n")
        self.write_file("/etc/os-release", "ID=debian\n")
        self.write_file(
            "/etc/hosts",
            "127.0.0.1 localhost\n127.0.0.10 host0\n127.0.0.11 host1\n127.0.0.12 host2\n",
        )
        self.write_file(
            "/etc/libvirt/libvirtd.conf", f'auth_unix_rw = "none"\nhost_uuid = "{uuid.uuid4()}"\n'
        )
        self.write_file(
            "/etc/libvirt/qemu.conf",
            'security_driver = "none"\ncgroup_controllers = []\nremember_owner = 0\n',
        )
        self.write_file(
            "/etc/systemd/system/service.d/log.conf",
            "[Service]\nStandardOutput=append:/var/log/%N.log\n",
        )
        for target in ("basic", "sysinit", "shutdown", "multi-user", "sockets"):
            self.write_file(f"/units/{target}.target", "[Unit]\nDefaultDependencies=no\n")
        for path in glob.glob(LIBVIRT_UNITS + "/*.*"):
            shutil.copy(path, self.root + "/units")
        for directory in ("bin", "lib", "lib64", "sbin"):
            os.symlink("usr/" + directory, f"{self.root}/{directory}")
        run("cp", "-a", "/etc/alternatives", "/etc/ld.so.cache", self.root + "/etc", check=True)
        mount_point = run("findmnt", "-nl", "--types=cgroup2", "--output=TARGET").stdout.split()[0]
        own_path = open("/proc/self/cgroup").read().split("0::")[1].strip()
        self.cgroup = f"{mount_point}{own_path}/{os.path.basename(fleet.root)}-{name}"

    def write_file(self, path, text):
        write_file(self.root + path, text)

    def boot(self):
        os.mkdir(self.cgroup)
        self.process = subprocess.Popen(
            [
                "sh",
                "-c",
                'echo $$ >"$0/cgroup.procs" && exec "$@"',
                self.cgroup,
                "setpriv",
                "--pdeathsig=KILL",
                "unshare",
                "--pid",
                "--mount",
                "--cgroup",
                "--uts",
                "--ipc",
                "--kill-child",
                "sh",
                "-ec",
                CONTAINER_SCRIPT,
                self.root,
                self.fleet.shared,
                self.name,
            ],
            stdin=subprocess.DEVNULL,
        )

        def find_systemd():
            children = (
                open(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read().split()
            )
            self.pid = next(
                (
                    pid
                    for pid in children
                    if os.path.exists(f"/proc/{pid}/root/run/systemd/private")
                ),
                None,
            )
            return self.pid

        assert wait_for(find_systemd, 20, 0.05), "systemd did not start"
        self.uri = f"qemu+unix:///system?socket=/proc/{self.pid}/root/run/libvirt/libvirt-sock"

    def power_off(self):
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None
            wait_for(lambda: "populated 0" in open(self.cgroup + "/cgroup.events").read(), 30, 0.05)
            for path, _, _ in os.walk(self.cgroup, topdown=False):
                os.rmdir(path)

    def run_shell(self, script, check=True, timeout=120):
        return run(
            "nsenter",
            f"--target={self.pid}",
            "--pid",
            "--mount",
            "--cgroup",
            "--uts",
            "--ipc",
            "env",
            "-i",
            "PATH=/usr/sbin:/usr/bin",
            "WALBD_CONFIG=/shared/fleet/walbd.toml",
            "bash",
            "-ec",
            script,
            check=check,
            timeout=timeout,
            stdin=subprocess.DEVNULL,
        )

    def run_virsh(self, *argv, check=True, timeout=90, is_quiet=False):
        start_time = time.monotonic()
        result = run("virsh", "-k0", "-c", self.uri, *argv, timeout=timeout)
        if not is_quiet:
            note(
                f"{self.name}: virsh",
                *(str(word)[-28:] for word in argv),
                f"-> {result.returncode} in {time.monotonic() - start_time:.1f} s |",
                " ".join(result.text.split())[-520:],
            )
        if check and result.returncode:
            raise RuntimeError(result.text)
        return result

    def control_unit(self, action, role, **options):
        start_time = time.monotonic()
        result = self.run_shell(f"systemctl {action} walbd-{role}", **options)
        note(
            f"{self.name}: systemctl {action} walbd-{role} -> {result.returncode} in"
            f" {time.monotonic() - start_time:.1f} s"
        )
        return result

    def get_unit_property(self, role, name):
        return self.run_shell(f"systemctl show --value -p {name} walbd-{role}").text

    def read_log(self, name, line_count=12):
        lines = open(f"{self.root}/var/log/{name}.log", errors="replace").read().splitlines()
        return "\n".join("    " + line[:330] for line in lines[-line_count:])

    def install_role(self, role, name, user="walbd"):
        if user != "walbd":
            self.write_file(
                f"/etc/systemd/system/walbd-{role}.service.d/override.conf",
                f"[Service]\nUser={user}\nGroup={user}\n",
            )
        self.run_shell(
            f"cp -rT /shared/fleet/{name} /etc/walbd/{role}; chown -R {user}: /etc/walbd/{role}; "
            f"systemctl enable --now --no-block walbd-{role}"
        )


class Fleet:
    """host0 to host2 each run a node. host0 and host1 run a gateway and libvirtd, and host0 a
    controller."""

    def __init__(self, gateway_user="libvirt-qemu", has_libvirt=True):
        self.gateway_user, self.has_libvirt = gateway_user, has_libvirt
        self.root = tempfile.mkdtemp(
            prefix="fleet", dir=os.environ.get("WALBD_SCRATCH", tempfile.gettempdir())
        )
        run("mount", "-t", "tmpfs", "-o", "size=4G,mode=755", "tmpfs", self.root, check=True)
        self.shared, self.hosts, self.etcd = self.root + "/shared", [], None
        os.mkdir(self.shared)

    def __enter__(self):
        try:
            self.set_up()
        except BaseException:
            self.__exit__(True)
            raise
        return self

    def __exit__(self, error_type, *_):
        for host in self.hosts:
            for path in glob.glob(host.root + "/var/log/[wl]*.log") if error_type else []:
                print(
                    path[len(self.root) :], host.read_log(os.path.basename(path)[:-4], 5), sep="\n"
                )
            host.power_off()
        self.stop_etcd()
        run("umount", "-l", self.root)
        os.rmdir(self.root)

    def build_package(self, commit, executable, output_directory):
        os.makedirs(output_directory, exist_ok=True)
        run(
            "sh",
            "-ec",
            """mkdir "$1"; cd "$1"; git -C "$0" archive "$4" | tar -x
            cmake -S . -B build -G Ninja -DCMAKE_BUILD_TYPE=Release -DBUILD_TESTING=OFF; cd build
            cp "$2" walbd; ./walbd man-page >packaging/walbd.1
            ./walbd completion bash >packaging/walbd; ./walbd completion zsh >packaging/_walbd
            DEB_BUILD_OPTIONS=noautodbgsym ../scripts/package.sh . "$3" """,
            os.path.abspath(os.environ["WALBD_SOURCE"]),
            f"{self.root}/source-{commit}",
            os.path.abspath(executable),
            output_directory,
            commit,
            check=True,
        )

    def start_etcd(self):
        self.etcd = subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", "etcd", "--config-file", "etcd.yml"],
            cwd=self.shared + "/fleet/etcd0",
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    def stop_etcd(self):
        if self.etcd:
            self.etcd.kill()
            self.etcd.wait()

    def set_up(self):
        if "WALBD_PACKAGE" in os.environ:
            shutil.copy(os.environ["WALBD_PACKAGE"], self.shared)
        else:
            self.build_package("HEAD", WALBD, self.shared)
        package = "/shared/walbd_*.deb"
        for index in range(3):
            self.hosts.append(Host(self, f"host{index}"))
            self.hosts[-1].boot()
            self.hosts[-1].run_shell(
                f": >/var/lib/dpkg/statoverride; dpkg --no-triggers -i {package}"
            )
        self.hosts[0].run_shell(
            """cd /shared; unset WALBD_CONFIG
            walbd cluster init --dir fleet --etcd 127.0.0.1
            walbd cluster issue controller controller0 --dir fleet
            for i in 0 1 2; do
              walbd cluster issue node store$i=127.0.0.1$i --rack rack$i \
                --store /var/lib/walbd/store0.img --store-size 2G --dir fleet
              sed -i "s/0.0.0.0/127.0.0.1$i/; /^size/a journal_size = \\"32M\\"" \
                fleet/store$i/walbd.toml
            done
            walbd cluster issue gateway host0 host1 \
              --vhost-user-directory /var/lib/walbd-vhost-user --dir fleet"""
        )
        self.start_etcd()
        self.hosts[0].install_role("controller", "controller0")
        for index, host in enumerate(self.hosts):
            host.install_role("node", f"store{index}")
        for host in self.hosts[:2]:
            host.install_role("gateway", host.name, self.gateway_user)
        if self.has_libvirt:
            self.build_initramfs()
        for host in self.hosts:
            host.run_shell("systemctl start walbd-node", timeout=30)
        for host in self.hosts[:2]:
            host.run_shell("systemctl start walbd-gateway", timeout=30)
            if self.has_libvirt:
                host.run_shell("systemctl enable --now libvirtd", timeout=30)

    def build_initramfs(self):
        write_file(self.shared + "/emulator", EMULATOR_SCRIPT)
        os.chmod(self.shared + "/emulator", 0o755)
        root = self.shared + "/initramfs"
        write_file(root + "/init", GUEST_SCRIPT)
        os.chmod(root + "/init", 0o755)
        os.mkdir(root + "/bin")
        shutil.copy("/bin/busybox", root + "/bin")
        for path in glob.glob(f"{KERNEL_DIRECTORY}/**/*.ko", recursive=True):
            if os.path.basename(path)[:-3] in MODULES:
                shutil.copy(path, root)
        run(
            "gcc",
            "-O2",
            "-static",
            "-pthread",
            "-o",
            root + "/bin/guest_load",
            os.path.join(os.path.dirname(os.path.abspath(__file__)), "guest_load.c"),
            check=True,
        )
        run("sh", "-c", 'cd "$0" && find . | busybox cpio -o -H newc >"$0.cpio"', root, check=True)

    def run_walbd(self, *argv, check=True, is_quiet=False):
        result = run(WALBD, "--config", self.shared + "/fleet/walbd.toml", *argv)
        if not is_quiet:
            note("walbd", *argv, "->", result.returncode, "|", " ".join(result.text.split())[:520])
        if check and result.returncode:
            raise RuntimeError(result.text)
        return result

    def create_volume(self, name, host):
        self.run_walbd("volume", "create", name, "--size", "64M", is_quiet=True)
        self.run_walbd("volume", "attach", name, "--to", host.name, is_quiet=True)

    def describe_attachment(self, volume):
        lines = self.run_walbd(
            "volume", "info", volume, is_quiet=True, check=False
        ).text.splitlines()
        return " | ".join(
            " ".join(line.split())
            for line in lines
            if line.startswith(
                ("Attach", "Waiting", "Handover", "Destination", "Grant", "Settings")
            )
        )


def get_disk_xml(host, volume, front_end, target="vda", options=""):
    return host.run_shell(
        f"walbd --config /etc/walbd/gateway/walbd.toml volume attach-args {volume} --format libvirt"
        f" --front-end {front_end} --target {target} {options}"
    ).stdout


class Domain:
    """A Linux guest that runs the scripts that it receives on its second serial port."""

    def __init__(self, host, name, disks_xml, machine="pc", cpu_count=1):
        self.host, self.name, self.console_offset = host, name, 0
        self.xml_path = f"{host.fleet.shared}/{name}.xml"
        write_file(
            self.xml_path,
            f"""<domain type='qemu'><name>{name}</name><uuid>{uuid.uuid4()}</uuid>
          <memory unit='MiB'>257</memory><vcpu>{cpu_count}</vcpu>
          <memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>
          <os><type arch='x86_64' machine='{machine}'>hvm</type>
            <kernel>{glob.glob(KERNEL_DIRECTORY + "/boot/vmlinuz-*")[0]}</kernel>
            <initrd>/shared/initramfs.cpio</initrd>
            <cmdline>console=ttyS0 loglevel=5 no_timer_check cryptomgr.notests</cmdline></os>
          <features><acpi/><tcg><tb-cache unit='MiB'>64</tb-cache></tcg></features>
          <devices><emulator>/shared/emulator</emulator>{disks_xml}
            <controller type='usb' model='none'/><memballoon model='none'/>
            <serial type='file'><source path='/var/log/{name}-console.log' append='on'/></serial>
            <serial type='unix'><source mode='bind' path='/tmp/{name}.channel'/></serial>
          </devices></domain>""",
        )
        host.run_virsh("define", self.xml_path, is_quiet=True)

    def run_virsh(self, command, *argv, **options):
        return self.host.run_virsh(command, self.name, *argv, **options)

    def read_console(self):
        path = f"{self.host.root}/var/log/{self.name}-console.log"
        return open(path, errors="replace").read() if os.path.exists(path) else ""

    def boot(self, command="start", timeout=60):
        offset = len(self.read_console())
        self.run_virsh(command)
        assert wait_for(lambda: "guest is ready" in self.read_console()[offset:], timeout, 0.1), (
            "the guest did not boot: " + self.read_console()[-600:]
        )

    def get_state(self):
        return self.run_virsh("domstate", "--reason", is_quiet=True, check=False).text

    def run_script(self, script, timeout=15):
        """Returns the script's output, or None after `timeout` seconds."""
        tag = uuid.uuid4().hex[:6]
        with socket.socket(socket.AF_UNIX) as channel:
            channel.settimeout(timeout)
            try:
                channel.connect(f"{self.host.root}/tmp/{self.name}.channel")
                channel.sendall(f"\n{tag} {base64.b64encode(script.encode()).decode()}\n".encode())
                for line in channel.makefile():
                    if line.startswith(tag):
                        return base64.b64decode(line[len(tag) :]).decode(errors="replace").strip()
            except (TimeoutError, BlockingIOError):
                return None

    def write_marker(self, text, device="vda", **options):
        return self.run_script(
            (
                f"echo {text} | dd of=/dev/{device} bs=4096 seek=10000 conv=sync oflag=direct"
                " status=none && echo written"
            ),
            **options,
        )

    def read_marker(self, device="vda", **options):
        return self.run_script(
            (
                f"dd if=/dev/{device} bs=4096 skip=10000 count=1 iflag=direct status=none | tr -d"
                " '\\0' | head -1"
            ),
            **options,
        )

    def start_load(self, devices="/dev/vda", environment=""):
        self.run_script(
            f"{environment} guest_load {devices} >/dev/null 2>&1 &\nwhile [ ! -e /tmp/counters ];"
            " do sleep 0.1; done"
        )

    def check_load(self, timeout=20):
        """Returns the request count and a description of any violation or stall."""

        def read_counters():
            return [int(word) for word in (self.run_script("cat /tmp/counters") or "0 0").split()]

        before = read_counters()
        has_progress = wait_for(
            lambda: all(new > old for new, old in zip(read_counters()[1:], before[1:])), timeout
        )
        after = read_counters()
        problem = (
            self.run_script("head -4 /tmp/violations")
            if after[0]
            else None if has_progress else f"no progress in {timeout} s"
        )
        return sum(after[1:]), problem

    def migrate(self, destination, *options, check=True):
        result = self.run_virsh(
            "migrate",
            "--live",
            "--persistent",
            *options,
            destination.uri,
            "--migrateuri",
            "tcp://127.0.0.1",
            check=check,
        )
        if result.returncode == 0:
            self.host = destination
        return result
