# A saturated fleet

**Question for separate machines.** On 372 nodes the stores throttled for 81% of the peak beside idle disks, and volumes lost their third copies. Six one-core nodes behind software tunnels on one
machine show the extra packets, but neither the throttling nor the lost copies: they are equal, and their journal writes take 3 ms instead of 19. Which of the marks, the hedged reads, the spills,
the flusher's window and the pacer causes the loss on uneven machines? 36 nodes with 200 replicas each, and 12 hosts, should be enough to show it.

**Second question.** 36 nodes show 1.8 times the bare network's time, but almost no throttling and no lost third copy, because a tunnel with 12 peers batches its packets. Does the gain hold on 180
nodes, which are closer to the size that showed both, and with a node and a rack lost at the peak?
