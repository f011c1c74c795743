"""The measurement of a cluster with hundreds of nodes on one machine."""
