"""Importing this module re-executes the script in new network and mount namespaces (needs root).

Its ports, firewall rules and mounts are then private. An uncaught exception exits with 2.
"""
import os
import subprocess
import sys
import traceback


def exit_after_setup_failure(*exception):
    traceback.print_exception(*exception)
    os._exit(2)


sys.excepthook = exit_after_setup_failure
if not os.environ.get("WALBD_PRIVATE_NAMESPACES"):
    os.environ.update(WALBD_PRIVATE_NAMESPACES="1", PYTHONDONTWRITEBYTECODE="1")
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    os.environ.pop("WALBD_CONFIG", None)
    os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-u", *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
