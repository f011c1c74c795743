"""Plots of rate against p99, and of rate and journal occupancy over time."""

from collections.abc import Sequence
from pathlib import Path

from matplotlib.figure import Figure

from .model import Json, RowResult

# The label of a system, and the data of each of its runs.
Series = dict[str, list[Json]]


def plot_sweep(title: str, series: Series, path: Path) -> None:
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.subplots()
    for index, (label, runs) in enumerate(series.items()):
        for run in runs:
            rates = [point["writes_per_second"] for point in run["sweep"]]
            for metric, name, style in (("write_p99_ms", label, "o-"),
                                        ("floor_write_p99_ms", f"nbdkit null ({label})", ".:")):
                axes.plot(rates, [point[metric] for point in run["sweep"]], style,
                          color=f"C{index}", label=name if run is runs[0] else None)
    axes.set(title=title, xlabel="writes/s", yscale="log", xlim=(0, None),
             ylabel="p99 from the intended send time (ms)")
    axes.grid(alpha=0.3, which="both")
    axes.legend()
    figure.savefig(path, dpi=110)


def plot_timeline(title: str, series: Series, path: Path) -> None:
    """Plots the last run of each system."""
    figure = Figure(figsize=(9, 5.5), layout="constrained")
    rate_axes, journal_axes = figure.subplots(2, sharex=True)
    for index, (label, runs) in enumerate(series.items()):
        timeline, color = runs[-1]["timeline"], f"C{index}"
        rates = timeline["writes_per_second"]
        times = [(window + 0.5) * timeline["window_seconds"] for window in range(len(rates))]
        rate_axes.plot(times, rates, color=color, linewidth=1, label=label)
        for cause, style in (("unflushed", "-"), ("retained", "--")):
            journal_axes.plot([sample["seconds"] for sample in timeline["journal"]],
                              [100 * sample[cause] for sample in timeline["journal"]], style,
                              color=color, label=f"{label}: {cause}")
        for event, seconds in timeline["events"].items():
            rate_axes.axvline(seconds, color=color, linestyle=":")
            rate_axes.text(seconds, 0, f" {event}", rotation=90, ha="right", va="bottom")
    rate_axes.set(title=title, ylabel="writes/s in 100 ms windows", ylim=(0, None))
    journal_axes.set(xlabel="seconds", ylabel="journal of node0 (%)", ylim=(0, 100))
    for axes in (rate_axes, journal_axes):
        axes.grid(alpha=0.3)
        axes.legend(loc="upper right")
    figure.savefig(path, dpi=110)


def write_plots(results: Sequence[RowResult], file_systems: dict[str, str],
                output_directory: Path) -> None:
    for result in results:
        sweeps: Series = {}
        timelines: Series = {}
        for label, measurements in result.measurements.items():
            for details in (measurement.details for measurement in measurements):
                if "sweep" in details:
                    sweeps.setdefault(label, []).append(details)
                if details.get("timeline", {}).get("is_plotted"):
                    timelines.setdefault(label, []).append(details)
        title = f"{result.row.title} ({file_systems[result.row.topology.medium]})"
        path = output_directory / f"{result.row.name}.png"
        if sweeps:
            plot_sweep(title, sweeps, path)
        if timelines:
            plot_timeline(title, timelines, path)
