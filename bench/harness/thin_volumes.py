"""The rows in which one node takes random first writes to thin volumes in a sparse file."""

from dataclasses import replace

from . import fio
from .model import GIB, MIB, Context, Measurement, Row
from .single_node import start_node_load


def measure_file_system_rate(context: Context, row: Row) -> float:
    """Returns the rate of the row's I/O mix in a file that has holes after its journal."""
    medium = row.topology.medium
    with fio.create_devices(context, medium, replace(row.load, volume_count=0), 1) as [path]:
        with path.open("r+b") as file:
            file.truncate((fio.JOURNAL_MIB + row.load.volume_count * row.load.volume_mib) * MIB)
        return fio.measure_journaled_write_rate([path], row.load)


def measure_first_writes(context: Context, row: Row) -> Measurement:
    """Counts the blocks that the flusher writes, because the journal absorbs a short run."""
    file_system_rate = measure_file_system_rate(context, row)
    store_mib = 2 * row.load.volume_count * row.load.volume_mib + 8 * GIB // MIB
    row = replace(row, topology=replace(row.topology, store_mib=store_mib))
    # With no reads in the load, --filled only limits the read-back to written blocks.
    with start_node_load(context, row, ["--filled"]) as load:
        result = load.measure(0)
        load.finish(result)
    del result.conditions["journal_wrapped"]
    result.metrics["device_writes_per_second"] = file_system_rate
    result.metrics["rate_over_device"] = (result.metrics["flushed_blocks_per_second"]
                                          / file_system_rate)
    return result
