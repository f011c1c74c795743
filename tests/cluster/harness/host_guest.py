"""A guest as a host with block devices. Only there may a test use the kernel's NBD driver.

gateway0 runs in the guest, and reaches the rest of the cluster through QEMU's user network. The
cluster has a gateway1 too.
"""

from pathlib import Path
from typing import Iterable

from .access import issue_confined_gateways
from .cluster import NODES, Cluster
from .guest import KERNEL_DIRECTORY, Guest, build_initramfs
from .processes import run_command

_MODULES = ("nbd", "loop", "dm-mod", "dm-bufio", "dm-snapshot", "failover", "net_failover",
            "virtio_net")
_ETCD_AND_STORE_PORT_OFFSETS = (0, 4, 5, 6)


class HostGuest(Guest):
    """Its command `walbd` uses the configuration $CONFIG, by default the administrator's."""

    def __init__(self, cluster: Cluster, directory: Path, programs: Iterable[str] = (),
                 data_paths: Iterable[str] = (), modules: Iterable[str] = (),
                 network_options: str = "", memory_size: str = "1G",
                 has_confined_gateways: bool = False) -> None:
        """Configures and starts `cluster`. `directory` must allow executables."""
        self._cluster = cluster
        cluster.configure(gateways=2)
        if has_confined_gateways:
            issue_confined_gateways(cluster)
        cluster.start("etcd0", "controller0", *NODES, "gateway1")
        self.executable = directory / "walbd"
        run_command("strip", "-o", self.executable, cluster.executable)
        self._module_paths = [str(next(KERNEL_DIRECTORY.rglob(f"{name}.ko")))
                              for name in (*_MODULES, *modules)]
        files = [*cluster.directory.glob("*.pem"), cluster.get_config_path(),
                 cluster.directory / "gateway0"]
        initramfs = build_initramfs(directory, [str(self.executable), *programs],
                                    [*self._module_paths, *map(str, files), *data_paths])
        super().__init__(directory, initramfs, [
            "-cpu", "max", "-m", memory_size,
            "-nic", f"user,model=virtio-net-pci{network_options}"])

    def set_up(self) -> None:
        self.wait_for_boot()
        self.run(f"""
            mkdir -p /run /etc
            ln -s /proc/self/mounts /etc/mtab
            for module in {" ".join(self._module_paths)}; do insmod $module; done
            ip link set lo up
            ip link set eth0 up
            ip address add 10.0.2.15/24 dev eth0
            cat >/bin/walbd <<'END'
#!/bin/sh
exec {self.executable} -c "${{CONFIG:-{self._cluster.get_config_path()}}}" "$@"
END
            chmod +x /bin/walbd""")
        for offset in _ETCD_AND_STORE_PORT_OFFSETS:
            self.forward_port(self._cluster.base_port + offset)
        self.start_gateway()

    def forward_port(self, port: int) -> None:
        """Makes a port of the test's loopback one of the guest's."""
        self.run(f"nc -ll -p {port} -e nc 10.0.2.2 {port} >/dev/null 2>&1 &")

    def start_gateway(self) -> None:
        self.run(f"""
            rm -f /tmp/gateway.log
            CONFIG={self._cluster.get_config_path("gateway0")} walbd gateway \\
                >/tmp/gateway.log 2>&1 &
            echo $! >/tmp/gateway.pid
            until grep -qs 'is ready' /tmp/gateway.log; do kill -0 $!; sleep 0.1; done""")

    def kill_gateway(self) -> None:
        self.run("kill -9 $(cat /tmp/gateway.pid)")
