# Scaling with real data and load

**Question.** Does the rate grow linearly from 12 to 48 nodes that each hold over 1 GiB? At 60% of that rate, do a lost node and a lost rack
stay within twice the latency of a control, and does the rebuild get shorter? One machine cannot answer it, because its cores are the limit
long before the 12th node's.
