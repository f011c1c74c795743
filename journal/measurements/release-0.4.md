# The runs of release 0.4

[Performance](../../docs/performance.md) has the summary and the commands. These are the suite's result lines, with each metric's name abbreviated to its initials:
`wpsa1_m` is `writes_per_second_at_1_ms`. [rows.py](../../bench/harness/rows.py) lists each row's metrics in the same order. `!` marks a failed condition: `!jw` is `journal_wrapped`,
which `--quick` fails by design, `!mi` is `machine_idle`, and `!rc` is `replicas_current`. A row without figures was interrupted by the run's timeout.

## Release 0.3 and 7f115a44, alternately

The first three rows are in the steady state, and the others use `--quick`. `disk-hosts-closed` took 150 s instead of the expected 20, so the timeout cut off the rows after it.

```text
cac8521, run 1: 387 s, vCPU wait 20 s
hosts-p99: wpsa1_m 58587 wp99_m 0.819 wp99.9_m 1.37 fwp99_m 0.233 nagc 20.6 dbprb 3.06 jwb 15.5 [81 s]
node-p99: wpsa1_m 80026 wp50_m 0.0937 wp99.5_m 0.569 wp99.9_m 0.84 nuprw 62.5 sc 5 cc 12 dbprb 3.12 [59 s]
hosts-closed: wps 129447 nuprw 36.5 gupw 91.5 wp99_m 3.42 [56 s]
disk-hosts-closed: wps 7699 dwps 1163 rot 7.36 nuprw 76.4 gupw 118 !jw [137 s]
loop-hosts-closed:

7f115a44, run 1: 384 s, vCPU wait 168 s
hosts-p99: wpsa1_m 105485 wp99_m 0.942 wp99.9_m 1.73 fwp99_m 0.721 nagc 25.9 dbprb 2.12 jwb 14.5 [62 s]
node-p99: wpsa1_m 83902 wp50_m 0.0737 wp99.5_m 0.922 wp99.9_m 2.67 nuprw 71 sc 5.96 cc 11.9 dbprb 2.16 [55 s]
hosts-closed: wps 151899 nuprw 31.3 gupw 76.5 wp99_m 6.36 [54 s]
disk-hosts-closed: wps 22135 dwps 1374 rot 17.9 nuprw 95.5 gupw 176 !jw [150 s]
loop-hosts-closed: wps 42991 dwps 94678 rot 0.505 nuprw 78.4 gupw 145 !jw !mi [58 s]
write:

cac8521, run 2: 382 s, vCPU wait 73 s
hosts-p99: wpsa1_m 59370 wp99_m 0.881 wp99.9_m 1.25 fwp99_m 0.262 nagc 20.8 dbprb 3 jwb 16 [79 s]
node-p99: wpsa1_m 53445 wp50_m 0.152 wp99.5_m 0.782 wp99.9_m 1.02 nuprw 79.6 sc 4.25 cc 12 dbprb 3.06 [55 s]
hosts-closed: wps 125335 nuprw 37.7 gupw 91.9 wp99_m 3.62 [60 s]
disk-hosts-closed: wps 7086 dwps 5142 rot 1.53 nuprw 91.2 gupw 153 !jw [149 s]
loop-hosts-closed:

7f115a44, run 2: 382 s, vCPU wait 58 s
hosts-p99: wpsa1_m 99257 wp99_m 0.758 wp99.9_m 1.23 fwp99_m 0.75 nagc 25.7 dbprb 2.13 jwb 14.6 [66 s]
node-p99: wpsa1_m 133141 wp50_m 0.109 wp99.5_m 0.979 wp99.9_m 2.7 nuprw 44.9 sc 5.98 cc 11.9 dbprb 2.12 [44 s]
hosts-closed: wps 179627 nuprw 27.5 gupw 67.6 wp99_m 5.47 [49 s]
disk-hosts-closed: wps 13358 dwps 1565 rot 9.48 nuprw 91.6 gupw 137 !jw [149 s]
loop-hosts-closed: wps 129974 dwps 97790 rot 1.48 nuprw 36 gupw 81 !jw [55 s]
write: wps 420310 wp99_m 2.34 wpc 15291 dbprb 2.05 mob 0.0452 !jw [14 s]
sequential:

cac8521, run 3: 383 s, vCPU wait 13 s
hosts-p99: wpsa1_m 22687 wp99_m 0.631 wp99.9_m 0.901 fwp99_m 0.216 nagc 10.3 dbprb 3.52 jwb 13.3 [85 s]
node-p99: wpsa1_m 42338 wp50_m 0.0763 wp99.5_m 0.578 wp99.9_m 0.954 nuprw 70.1 sc 2.97 cc 12 dbprb 3.44 [58 s]
hosts-closed: wps 126729 nuprw 37.8 gupw 93.1 wp99_m 3.96 [66 s]
disk-hosts-closed: wps 9630 dwps 2084 rot 5.13 nuprw 71.6 gupw 118 !jw [162 s]
loop-hosts-closed:

7f115a44, run 3: 376 s, vCPU wait 30 s
hosts-p99: wpsa1_m 49186 wp99_m 0.758 wp99.9_m 1.95 fwp99_m 0.239 nagc 22.6 dbprb 2.15 jwb 14.8 [78 s]
node-p99: wpsa1_m 172787 wp50_m 0.0653 wp99.5_m 0.627 wp99.9_m 1.01 nuprw 34.7 sc 6 cc 12 dbprb 2.13 [43 s]
hosts-closed: wps 161857 nuprw 30.2 gupw 72.3 wp99_m 5.93 [47 s]
disk-hosts-closed: wps 10094 dwps 13165 rot 0.852 nuprw 90.4 gupw 154 !jw [152 s]
loop-hosts-closed:
```

## Release 0.3 and 0630ccc1, on a second VM

All rows use `--quick --duration 2 --warmup 1`, except `hosts-closed`, which is in the steady state with `--duration 3`. The tail rows add `--rate 50000`, and `hosts-25k` ran with
`taskset -c 0-15` and `--rate 40000`. The line of `tail-brief-pauses` was truncated, so its conditions are not known. No time remained for `overload`, `repair-quorum-two`, `repair-scrub`,
`snapshot-delete`, `clone-readers` and `snapshot-reads`.

`hosts-closed` failed `replicas_current` in its only run at 0630ccc1, and in none of three at 7f115a44. Whether the cause is the removed pacing or the vCPU wait is not known.

```text
cac8521: 241 s, vCPU wait 410 s
write: wps 143812 wp99_m 4.78 wpc 11732 dbprb 1.8 mob 0.619 !jw [17 s]
sequential: wmps 980 sc 9.46 !jw [15 s]
depth-1: wmm 0.0806 fwmm 0.0256 wp99_m 0.301 sc 3.85 !jw [14 s]
vhost-one-volume: wps 154049 wp99_m 3.19 wpc 15549 !jw [11 s]
read: rps 494840 rpc 51973 rp99_m 9.9 !jw [16 s]
lone-host: gupw 224 wp99_m 1.31 fwp99_m 0.369 wps 733 sc 0.465 !jw [9 s]
hosts-closed-8k: wps 41592 nuprw 85.1 gupw 163 !jw !mi [40 s]
hosts-closed-16k:
hosts-25k:
processes-closed:

0630ccc1: 277 s, vCPU wait 224 s
write: wps 526340 wp99_m 1.65 wpc 18953 dbprb 2.06 mob 0.0469 !jw [13 s]
sequential: wmps 1686 sc 17.8 !jw [16 s]
depth-1: wmm 0.0603 fwmm 0.0262 wp99_m 0.145 sc 3.85 !jw [15 s]
vhost-one-volume: wps 128116 wp99_m 3.29 wpc 31397 !jw [14 s]
read: rps 1014186 rpc 44333 rp99_m 5.34 !jw [15 s]
lone-host: gupw 180 wp99_m 1.01 fwp99_m 0.412 wps 708 sc 0.323 !jw [9 s]
hosts-closed-8k: wps 100066 nuprw 43.2 gupw 94.2 !jw !mi [37 s]
hosts-closed-16k:
hosts-25k:
processes-closed: wps 77410 nuprw 42.9 gupw 182 !jw [39 s]
hosts-closed: wps 179603 nuprw 27.2 gupw 67.5 wp99_m 5.9 !rc [44 s]

0630ccc1: 215 s, vCPU wait 37 s
tail-node-faults: slow-60/p99_oc 0.984 slow-60/wp99_m 0.508 slow-60/cp99_m 0.516 slow-30/p99_oc 1.09 slow-30/wp99_m 0.561 slow-30/cp99_m 0.516 slow-10/p99_oc 1.34 slow-10/wp99_m 0.692 slow-10/cp99_m 0.516 delay/p99_oc 1.44 delay/wp99_m 0.745 delay/cp99_m 0.516 loss/p99_oc 10.4 loss/wp99_m 5.37 loss/cp99_m 0.516 slow-in-turn/wp99_m 172 slow-in-turn/cp99_m 0.516 slow-in-turn/wp99.9_m 432 pause/socm 19.5 pause/lsm 22.2 pause/csm 2.76 cut-off/socm 26.8 cut-off/lsm 29.6 cut-off/csm 2.76 kill/socm 14.5 kill/lsm 17.3 kill/csm 2.76 pause-peak/socm 31 pause-peak/lsm 57.1 pause-peak/csm 26.1 cut-off-peak/socm 30.4 cut-off-peak/lsm 56.6 cut-off-peak/csm 26.1 kill-peak/socm 11 kill-peak/lsm 37.1 kill-peak/csm 26.1 slow-peak/roc 0.93 slow-peak/wp99_m 16.7 slow-peak/cp99_m 15.2 [80 s]
repair-resync: p99_oc 0.59 wp99_m 1.11 cp99_m 1.88 wp99.9_m 12.9 cp99.9_m 14.7 seconds 15.6 [75 s]
gateway-restart: lsm 86.1 rc 0 [24 s]
tail-bulk-write: p99_oc 2.58 wp99_m 3.28 cp99_m 1.27 wp99.9_m 6.02 cp99.9_m 3.78 bmps 1273 [9 s]
tail-bulk-read: p99_oc 1.4 wp99_m 1.47 cp99_m 1.05 wp99.9_m 2.73 cp99.9_m 2.93 bmps 2592 [8 s]
tail-delete: p99_oc 1.28 wp99_m 2.05 cp99_m 1.6 wp99.9_m 2.67 cp99.9_m 2.02 seconds 0.693 [8 s]
tail-discard: p99_oc 1.89 wp99_m 2.88 cp99_m 1.52 wp99.9_m 3.78 cp99.9_m 1.78 seconds 1.14 [9 s]

0630ccc1: 146 s, vCPU wait 43 s
tail-overload-writes: rop 1.02 prps 302241 [24 s]
tail-brief-pauses: brief-pause-node/p99_oc 0.146 brief-pause-node/lop 0.392 brief-pause-node/wp99_m 0.844 brief-pause-gateway/p99_oc 0.136 brief-pause-gateway/lop 0.392 b
repair-replay: p99_oc 1.17 wp99_m 2.07 cp99_m 1.77 wp99.9_m 6.72 cp99.9_m 10.2 seconds 1.59 [30 s]
tail-slow-disk: p99_oc 3.16 wp99_m 4.82 cp99_m 1.52 wp99.9_m 10.7 cp99.9_m 3.31 cwps 24892 [27 s]
tail-bulk-write-link: p99_oc 9.77 wp99_m 9.04 cp99_m 0.926 wp99.9_m 11.6 cp99.9_m 1.24 bmps 36.8 [10 s]
tail-bulk-write-disk: p99_oc 2.02 wp99_m 3.23 cp99_m 1.6 wp99.9_m 4.14 cp99.9_m 1.99 bmps 258 [10 s]

0630ccc1: 208 s, vCPU wait 24 s
tail-node-faults: slow-60/p99_oc 1.04 slow-60/wp99_m 0.479 slow-60/cp99_m 0.459 slow-30/p99_oc 1.08 slow-30/wp99_m 0.496 slow-30/cp99_m 0.459 slow-10/p99_oc 1.24 slow-10/wp99_m 0.569 slow-10/cp99_m 0.459 delay/p99_oc 1.54 delay/wp99_m 0.705 delay/cp99_m 0.459 loss/p99_oc 9.93 loss/wp99_m 4.55 loss/cp99_m 0.459 slow-in-turn/wp99_m 17.3 slow-in-turn/cp99_m 0.459 slow-in-turn/wp99.9_m 336 pause/socm 21.1 pause/lsm 23.8 pause/csm 2.72 cut-off/socm 50.9 cut-off/lsm 53.6 cut-off/csm 2.72 kill/socm 27.5 kill/lsm 30.2 kill/csm 2.72 pause-peak/socm 8.6 pause-peak/lsm 37.5 pause-peak/csm 28.9 cut-off-peak/socm 2.45 cut-off-peak/lsm 31.4 cut-off-peak/csm 28.9 kill-peak/socm 8.2 kill-peak/lsm 37.1 kill-peak/csm 28.9 slow-peak/roc 1.29 slow-peak/wp99_m 13.5 slow-peak/cp99_m 15.5 [82 s]
repair-resync: p99_oc 0.815 wp99_m 1.8 cp99_m 2.21 wp99.9_m 23.6 cp99.9_m 60.8 seconds 10.9 [67 s]
gateway-restart: lsm 98.5 rc 0 [23 s]
tail-bulk-write: p99_oc 1.6 wp99_m 1.39 cp99_m 0.868 wp99.9_m 1.68 cp99.9_m 1.2 bmps 1494 [8 s]
tail-bulk-read: p99_oc 1.36 wp99_m 1.6 cp99_m 1.17 wp99.9_m 5.41 cp99.9_m 1.9 bmps 2645 [8 s]
tail-delete: p99_oc 1.93 wp99_m 2.75 cp99_m 1.43 wp99.9_m 2.97 cp99.9_m 1.64 seconds 0.814 [8 s]
tail-discard:
```

## 683cb76b

The manual's figures for snapshots, clones, the full node and the API are single runs on the same type of VM. It omits these: the fleet load completed 160,275 requests/s after the snapshots
and 311,560 in the control, the full node took 35,648 writes/s, and the API's median read took 1.1, 1.2 and 1.6 ms.

## Vitastor

Vitastor 3.2.3, with four OSDs a node and without encryption or checksums, was measured only beside cac8521, on tmpfs on a 32-core Xeon. The figures are medians of three alternating runs.

| Row | Vitastor | cac8521 |
|---|--:|--:|
| `hosts-closed`, writes/s | 75,700 | 72,100 |
| 200 volumes at 40,000 writes/s, p99 in ms | 6.8 | 1.2 |
| `write`, writes/s | 101,500 | 94,500 |
| `sequential`, MiB/s | 1,878 | 618 with one device |
| `depth-1`, mean in µs | 675 | 63 |
