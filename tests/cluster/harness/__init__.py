"""Starts walbd clusters, injects faults into them and records their clients."""
