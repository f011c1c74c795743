# The runs of release 0.4

[Performance](../../docs/performance.md) has the summary and the commands. These are the suite's result lines, with each metric's name abbreviated to its initials:
`wpsa1_m` is `writes_per_second_at_1_ms`. [rows.py](../../bench/harness/rows.py) lists each row's metrics in the same order. `!` marks a failed condition: `!jw` is `journal_wrapped`,
which `--quick` fails by design, and `!mi` is `machine_idle`. A row without figures was interrupted by the run's timeout.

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

## Vitastor

Vitastor 3.2.3, with four OSDs a node and without encryption or checksums, was measured only beside cac8521, on tmpfs on a 32-core Xeon. The figures are medians of three alternating runs.

| Row | Vitastor | cac8521 |
|---|--:|--:|
| `hosts-closed`, writes/s | 75,700 | 72,100 |
| 200 volumes at 40,000 writes/s, p99 in ms | 6.8 | 1.2 |
| `write`, writes/s | 101,500 | 94,500 |
| `sequential`, MiB/s | 1,878 | 618 with one device |
| `depth-1`, mean in µs | 675 | 63 |
