# The baseline

All speed work is measured against commit `6c8c657`, the first with the whole system and a benchmark of its main job.
Nothing on a device had been tuned yet.

    go run ./cmd/keystead-lab bench edit

Five devices, two relays and three mailboxes run as ten processes on loopback, with 3,000 records, fsync and all
verification on. The time runs from the call that saves a password until the last of the other four devices can read
it. Origins and pauses are uneven, and at the end every record on every device is compared with what was saved.

Six runs of 1,000 edits on an otherwise idle 32-core AMD EPYC virtual machine (ext4; a synced 4 KiB write took
0.12 to 0.23 ms). In the last two, the machine waited 2 to 3 s for its host's processors.

| Run | p50 | p90 | p99 | max | CPU of all ten processes, set-up included |
|---|---|---|---|---|---|
| 1 | 5.27 ms | 6.64 ms | 8.51 ms | 14.02 ms | 45.8 s |
| 2 | 5.20 | 6.40 | 8.09 | 14.58 | 44.2 |
| 3 | 5.04 | 6.21 | 7.83 | 12.23 | 44.2 |
| 4 | 5.35 | 6.84 | 9.00 | 13.40 | 46.8 |
| 5 | 6.09 | 7.82 | 11.67 | 15.05 | 51.7 |
| 6 | 6.48 | 8.08 | 10.42 | 14.39 | 56.3 |

The target is a tenth of tuned Syncthing's 33 / 52 ms, so the baseline misses it by about 1.6 times at both points.
