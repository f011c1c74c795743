# The node's cost for each write

**Problem.** A node is to take 150,000 writes/s on six cores, at 13 µs of CPU time each. One thread without relays needed 19 µs.
