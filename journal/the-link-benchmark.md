# The link benchmark

**Decision.** `keystead-lab link` measures a phone behind real TCP, with realistic records and git beside it. It replaces scripts that were never in the repository.

## The problem

The manual's figures for slow links had no command, and their records were random filler. Filler cannot be compressed, by git or by us, so the two looked level.
An earlier study by a model used records like a person's, and found that git then sends far less: it won a first sync and a bulk import. It also timed what no benchmark had: sleeping peers, and a change of network.

## Options

| Option | Verdict |
|---|---|
| Add jobs to `bench`, which shapes each connection with `lab/slowlink` | It needs no root, but has no slow start, loss or buffer of a real TCP, and cannot carry git |
| `tc netem` | Jitter reorders packets, which a mobile link does not. It keeps no list of packets, and cannot forget a NAT's flows. Not tried |
| Keep the study's Python | It would have been the project's only Python, and untyped |
| **Two TUN devices and a shaper in Go** | Chosen. The shaper has no clock of its own, so it has plain tests |

The measured device is a small program of its own, which uses only the public library. So `lab/link/build` can build it against an earlier release, and its memory is not the lab's.
Git's server is `git-http-backend` behind Go's TLS, where the study used nginx. Syncthing was left out: it was the slower peer in every job but attachments, where the line's own time is the better yardstick.

`"realistic": true` gives a workload the same records, from `lab/person`. The present workloads keep their filler, so that their figures stay comparable.

## Does it agree with the study?

Both measured 9a759ccc. The study had five cores of a busy machine. These runs shared 20 cores with a load near 80, so their times are somewhat longer, and their bytes are the better check. Medians of one to five samples.

| Job | The study | This benchmark |
|---|---|---|
| A first sync | 2.40 s, 870 kB | 2.44 s, 868 kB |
| The same with git; with each record encrypted | 1.72 s, 510 kB; 1.73 s | 1.92 s, 514 kB; 2.08 s |
| One missed edit; with git | 0.16 s; 0.90 | 0.19 s; 1.08 |
| 1,000 missed | 1.56 s, 610 kB | 1.70 s, 609 kB |
| 2,200 records at 256 kbit/s | 19.3 s, 590 kB | 20.1 s, 601 kB |
| The same with git; encrypted | 12.8 s; 17.7 | 13.4 s; 18.6 |
| 3 MB up at 1 Mbit/s | 30.6 s | 35.7 s |
| The worst save beside a device 1,000 edits behind | 1.8 MB | 1.74 MB |
| An empty wake with 3 of 5 asleep | 15 kB | 20 kB |
| A save as the address changes | 2.1 s, and 3.4 at worst | 1.5 s, and 3.1 |

One difference of method: a start is timed from before the program's launch, and so includes `nsenter`.

## Three alternating runs

9a759ccc and then f49e044c, three times, on an idle machine with 32 cores, with seed 7, which nobody had tuned on. All jobs but the listing ran at once. Each figure is a run's median.

| Job | 9a759ccc | f49e044c |
|---|---|---|
| One missed edit, s | 0.171, 0.170, 0.171 | 0.167, 0.169, 0.172 |
| 1,000 missed | 1.54, 1.57, 1.55 | 1.55, 1.55, 1.54 |
| First sync | 2.26, 2.21, 2.21 | 1.34, 1.35, 1.35 |
| Git's, in the same runs | 1.80, 1.75, 1.78 | 1.83, 1.73, 1.79 |
| First sync, lossy | 3.58, 3.82, 3.64 | 2.21, 2.36, 2.03 |
| Git's | 2.33, 2.62, 2.36 | 3.27, 2.53, 2.90 |
| 2,200 records; git with encryption took 17.7 to 17.8 | 19.8, 19.8, 19.6 | 8.4, 8.6, 8.6 |
| Lossy | 21.1, 21.7, 23.0 | 8.8, 9.7, 9.1 |
| 3 MB up | 31.4, 36.5, 33.8 | 27.0, 27.0, 27.4 |
| Lossy | 47.3, 35.2, 34.6 | 30.6, 30.7, 29.9 |
| The address changes: the worst of four | 2.60, 2.57, 2.79 | 0.47, 0.47, 0.47 |
| A save on waking | 4.46, 4.64, 4.51 | 0.39, 0.38, 0.39 |
| A save beside a device 3,000 behind: the worst of three | 8.59, 8.61, 8.62 | 1.34, 1.35, 1.19 |
| Its processor time, ms; with nobody absent | 144, 151, 141; 54, 53, 48 | 152, 152, 155; 61, 57, 63 |
| 3 of 5 asleep, kB | 24.9, 27.5, 27.1 | 16.0, 15.7, 15.7 |
| `List`, ms | 389, 442, 412 | 124, 97, 105 |
| Autofill, ms | 230, 228, 207 | 71, 69, 74 |

One thing got worse: a wake that saves takes 8 ms more of the processor, with or without an absent device. I did not trace that.
Two figures were lost to my own script: the job with 32 devices outlasted its limit on both commits, and a filter dropped the worst wake's bytes.
