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
