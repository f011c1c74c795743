"""Unmodified virsh migrates, saves and restores a guest that runs SQLite.

The hosts have the Debian package with its hook and relay, and QEMU and the gateway run as
libvirt-qemu. `--front-end` selects the disk. Any failed step raises.
"""
import os
import re
import shutil

from harness import note, run, wait_for
from packaged_fleet import Domain, Fleet, Host, get_disk_xml, get_option, run_main

FRONT_END = get_option("--front-end", "vhost-user")
TIMEOUT_SECONDS = 180
SAVED_STATE = "/shared/states/guest"
START_DATABASE = """
    /usr/sbin/mke2fs -q -t ext4 -b 4096 /dev/vda; mkdir /mnt; mount /dev/vda /mnt
    /usr/bin/sqlite3 /mnt/db "PRAGMA journal_mode = WAL;
        CREATE TABLE items (id INTEGER PRIMARY KEY, text TEXT)"
    echo 0 >/tmp/commits
    (echo "PRAGMA synchronous = FULL;"
     seq 10000000 | sed "s/.*/INSERT INTO items VALUES (&, 'row &'); SELECT &;/"
    ) 2>/dev/null | /usr/bin/sqlite3 -bail /mnt/db >>/tmp/commits 2>/tmp/errors &"""
RECOVER_DATABASE = """
    mkdir /mnt; mount /dev/vda /mnt
    /usr/bin/sqlite3 -separator ' ' /mnt/db "PRAGMA integrity_check;
        SELECT sum(text = 'row ' || id), max(id) FROM items"
    sync"""


def add_database_to_initramfs(fleet: Fleet) -> None:
    """The kernel unpacks concatenated archives."""
    root = fleet.shared + "/database"
    for program in ("/usr/bin/sqlite3", "/usr/sbin/mke2fs"):
        for path in [program, *re.findall(r"(/\S+) \(0x", run("ldd", program).stdout)]:
            os.makedirs(root + os.path.dirname(path), exist_ok=True)
            shutil.copy(path, root + path)
    run("sh", "-c", 'cd "$0" && find . | busybox cpio -o -H newc >>../initramfs.cpio', root,
        check=True)


def count_commits(domain: Domain) -> int:
    output = domain.run_script("cat /tmp/errors; dmesg | grep 'I/O error'; tail -n 1 /tmp/commits",
                               TIMEOUT_SECONDS)
    assert output is not None and output.isdigit(), f"the database has failed: {output}"
    return int(output)


def wait_for_commits(domain: Domain) -> None:
    target_count = count_commits(domain) + 20
    assert wait_for(lambda: count_commits(domain) >= target_count, TIMEOUT_SECONDS, 0.2), (
        "the database commits nothing")


def migrate(domain: Domain, destination: Host) -> None:
    source = domain.host
    # Without KVM, a busy guest may otherwise never converge on a slow machine.
    domain.run_virsh("migrate-setmaxdowntime", "5000", is_quiet=True)
    domain.migrate(destination)
    assert source.run_virsh("list", "--name", is_quiet=True).text == ""
    wait_for_commits(domain)


def assert_migration_fails(domain: Domain, destination: Host) -> None:
    assert domain.migrate(destination, check=False).returncode != 0
    wait_for_commits(domain)


def enable_vmstate(domain: Domain) -> None:
    note(domain.host.run_shell(f"walbd domain enable-vmstate {domain.name}").text)


def check_relay_stop(fleet: Fleet, domain: Domain, destination: Host) -> None:
    def is_listed() -> bool:
        return "enable-vmstate" in fleet.run_walbd("status", is_quiet=True).text

    domain.host.control_unit("stop", "vmstate-relay")
    domain.host.control_unit("start", "vmstate-relay")
    assert wait_for(is_listed, TIMEOUT_SECONDS, 0.5), "status does not list the VM"
    assert_migration_fails(domain, destination)
    enable_vmstate(domain)
    assert wait_for(lambda: not is_listed(), TIMEOUT_SECONDS, 0.5), "status still lists the VM"
    migrate(domain, destination)


def check_post_copy(domain: Domain, destination: Host) -> None:
    """Only root has userfaultfd by default, so the destination runs that QEMU as root."""
    destination.run_shell("""echo 'user = "root"' >>/etc/libvirt/qemu.conf
        systemctl restart libvirtd""")
    source = domain.host
    # At 1 MiB/s, pre-copy cannot complete before the timeout.
    domain.run_virsh("migrate-setmaxdowntime", "300", is_quiet=True)
    domain.migrate(destination, "--postcopy", "--bandwidth", "1", "--timeout", "1",
                   "--timeout-postcopy")
    statistics = source.run_virsh("domjobinfo", domain.name, "--completed").text
    assert re.search(r"Postcopy requests: +[1-9]", statistics)
    wait_for_commits(domain)


def check_database_and_outdated_state(domain: Domain) -> None:
    """Saves the guest, boots it anew, and restores the state that this boot has outdated."""
    commit_count = count_commits(domain)
    domain.run_virsh("save", SAVED_STATE)
    domain.boot(timeout=TIMEOUT_SECONDS)
    integrity, row_count, last_id = domain.run_script(RECOVER_DATABASE, TIMEOUT_SECONDS).split()
    assert (integrity, row_count) == ("ok", last_id) and int(row_count) >= commit_count
    domain.run_virsh("destroy")
    result = domain.host.run_virsh("restore", SAVED_STATE, check=False)
    assert result.returncode != 0 and "volume vm1 has been written" in result.text


def main() -> None:
    with Fleet() as fleet:
        first, second = fleet.hosts[:2]
        add_database_to_initramfs(fleet)
        os.mkdir(os.path.dirname(fleet.root + SAVED_STATE))
        fleet.create_volume("vm1", first)
        fleet.run_walbd("volume", "attach", "vm1", "--to", second.name)
        domain = Domain(first, "guest", get_disk_xml(first, "vm1", FRONT_END))
        domain.boot(timeout=TIMEOUT_SECONDS)
        domain.run_script(START_DATABASE, TIMEOUT_SECONDS)
        wait_for_commits(domain)
        qemu_user = first.run_shell("stat -c %U /proc/$(cat /run/libvirt/qemu/guest.pid)").text
        assert qemu_user == "libvirt-qemu"

        assert_migration_fails(domain, second)  # The domain has no object yet.
        enable_vmstate(domain)
        migrate(domain, second)
        migrate(domain, first)

        domain.run_virsh("save", SAVED_STATE)
        second.run_virsh("restore", SAVED_STATE)
        domain.host = second
        wait_for_commits(domain)
        domain.run_virsh("managedsave")
        domain.run_virsh("start")
        wait_for_commits(domain)

        second.control_unit("restart", "vmstate-relay")
        migrate(domain, first)
        migrate(domain, second)
        check_relay_stop(fleet, domain, first)
        # The gateway's unit permits post-copy to this QEMU, which has no userfaultfd itself.
        first.run_shell("grep -q attached /var/log/walbd-gateway.log && "
                        "! grep post-copy /var/log/walbd-gateway.log")
        if FRONT_END == "nbd":
            check_post_copy(domain, second)
        fleet.run_walbd("status", "--check")
        check_database_and_outdated_state(domain)


run_main(main)
