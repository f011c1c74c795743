"""`volume detach --force --from` while an unconfined gateway is paused."""

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB


@pytest.mark.cluster_options(gateways=2)
@pytest.mark.parametrize("detached_gateway", ["gateway0", "gateway1"])
def test_detach_closes_only_that_gateways_plain_client(cluster, create_volume, detached_gateway):
    volume = create_volume(size=MIB)
    uri = cluster.run("volume", "uri", volume.name, "--gateway", "gateway0").stdout.strip()
    handle = nbd.NBD()
    handle.connect_uri(uri)
    handle.pwrite(b"a" * BLOCK_SIZE, 0)
    cluster.pause("gateway0")
    cluster.wait_until(lambda: volume.get_info()["owner"] is None, "the claims have ended")
    cluster.run("volume", "detach", volume.name, "--force", "--from", detached_gateway)
    cluster.resume("gateway0")
    if detached_gateway == "gateway0":
        with pytest.raises(nbd.Error):
            handle.pwrite(b"b" * BLOCK_SIZE, 0)
    else:
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
