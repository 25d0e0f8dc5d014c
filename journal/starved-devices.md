# A wait is counted in turns on the processor

**The problem.** At 20,000 devices on one machine, 0.8.0 ended `offline-week` with thousands of violations where 0.7.0 had none. We had [blamed the hunt](a-return-cost-twice-as-much.md). That guess was wrong. A model's study, on a thirty-third of the workload that was kept to 0.45 cores, counted what a device does and found two other causes.

1. **The regression.** 0.8.0 had cut the wait before a cut-off device probes the six outer mailboxes from two minutes to 8 s, and the probe went on for 30 s after all had refused. So each device returned in the middle of one. It had no tickets there, and those handshakes went ahead of the relays. In its first 10 s a device dialled 3.2 mailboxes and had 0.3 letters from peers. With 0.7.0 it dialled none, and had 2.2.
2. **The collapse, in both releases.** A timeout also counted the time that the answer lay unread in the device's own queue. A peer was then given up as away, which brought calls on every path, deposits and dials, and so a longer queue. Starved, a device of 0.8.0 made 17 dials and 16 calls, against 6 and 1.5 with room. Each revision was still checked once, so the waste was all in paths.

**The rule.** `host/stall` sends a goroutine through the run queue. One pass counts for at most 400 ms, and the timeouts' clock stands still for the rest.

## The changes, and what each gains alone

The study offered eight changes to the product. Added one after another, in two rounds at 0.45 cores, they gave these violations. We did not measure them again.

| 0.7.0 | 0.8.0 | and 1 | and 2 | and 3, 4 | and 5, 6 | and 7, 8 |
|---|---|---|---|---|---|---|
| 508; 329 | 5,463; 4,499 | 1,121; 1,271 | 838; 1,135 | 210; 147 | 142; 11 | 54; 80 |

To see which earn their place, we left them out one at a time. Eight builds ran side by side, on four cores each of an otherwise idle machine, six times. Each had 600 devices, and was stopped and continued so as to get 0.3 cores from the return on, which is too little for any build to pass.

| Build | Violations: median (range) | Deliveries undone | Half are current after, s | Verdict |
|---|--:|--:|--:|---|
| 0.8.0 | 9,787 (9,136 to 10,442) | 4,763 to 5,623 | over 69 | |
| All eight | 913 (555 to 1,173) | 0 to 39 | 15 to 23 | |
| Only 1 (a probe ends once it has failed everywhere), 3 and 4 (the clock) | 2,632 (2,487 to 3,235) | 172 to 644 | 41 to 49 | **kept** |
| Without 5: no hunt or probe while behind | 2,348 (1,553 to 3,567) | 20 to 820 | 30 to 54 | **kept**: a clear gain |
| Without 2: spare paths are given up before all are tried | 1,108 (936 to 1,310) | 0 to 21 | 18 to 25 | **kept**: better in five rounds of six, but inside the range |
| Without 7: no call-back to a peer that is in touch | 918 (593 to 1,479) | 0 to 118 | 17 to 29 | **kept** for its own count in the study, 0.3 call-backs for 2.1. No gain here |
| Without 6: no race or new direct link while behind | 1,006 (862 to 1,195) | 0 to 41 | 17 to 25 | left out. It also puts off the search for a path that works |
| Without 8: one read at a time for notices | 954 (739 to 1,401) | 0 to 15 | 18 to 27 | left out. It can cost an edit 2 s |

So the study's guess that only 1, 3 and 4 matter was wrong about 5. It also tried turns of 1 and 2 s (75 and 370 violations against none), turns of 150 and 200 ms (no better), and letting the first relay lead (better in two pairs of runs, worse in one, level in two).
The losers are `no-second-way-while-behind.patch`, `one-read-at-a-time-for-notices.patch` and `let-the-first-relay-lead.patch` in [lab/trials](../lab/trials/README.md).

## At full size

`offline-week`, 20,004 devices and 150 servers on one machine of 32 cores, three runs of each in turn. Times are from the path's return until a device is current, in seconds.

| Build | Half | 90% | 99% | Last | Violations | Processor, s |
|---|--:|--:|--:|--:|--:|--:|
| 0.8.0 (`4a2f7737`) | 15.1; 13.7; 14.7 | 26.1; 22.8; 23.9 | 47.1; 36.0; 37.5 | 59; 49; 49 | 4,402; 1,808; 2,677 | 5,918; 5,446; 5,373 |
| The six that were kept (`ba73aeb0`) | 4.2; 4.2; 4.0 | 7.6; 7.5; 7.0 | 9.6; 9.6; 8.7 | 19; 18; 18 | none | 5,032; 4,981; 4,921 |

Three later runs of `d0f3c830`, which also has the sweep and the list of sites, had no violation, and a p99 of 10.4, 9.6 and 9.3 s.
The processors were over 90% busy for 27 to 30 s of each good run, so what remains is the cost of a return. The host was quiet, and a busy one was not tried.
In the study, on sixteen machines of 8 cores, 0.8.0 had no violation and a p99 of 7.4 s: the collapse needs starved devices.

## What it costs

- A starved device leaves a silent server later. So did one that was only throttled, [until a pause counted again](bugs/a-throttled-device-leaves-silent-servers-late.md).
- If every server is down and only an outer mailbox returns, 8 to 38 s into the outage, it is found at the hourly probe.
- It does nothing for overloaded servers beside idle devices.

## A run queue in the simulator

The clock had only unit tests and the runs above. Now the simulator's devices can share one queue, which each times with the product's own meter.
One vault stands for the crowd: a message costs what it would if every other vault on the machine sent one too. A handshake costs four messages and a commit two, which are guesses.
Six devices return after an hour, with two edits each. These are means of six seeds, for each device, until two minutes after all agree.

| Cost of a message | Clock | TCP: all agree after, s | Dials | Messages | Datagrams: all agree after, s | Dials | Messages |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 ms | either | 2.9 | 11.0 | 21 | 2.7 | 7.0 | 24 |
| 30 ms | on | 7.1 | 11.4 | 19 | 6.9 | 7.7 | 25 |
| | off | 9.2 | 12.5 | 21 | 14.9 | 10.2 | 29 |
| 100 ms | on | 17 | 9.6 | 17 | 18 | 9.8 | 23 |
| | off | 69 | 35 | 64 | 325 | 46 | 153 |
| 300 ms | on | 50 | 9.0 | 12 | 51 | 8.2 | 12 |
| | off | 403, some unfinished | 56 | 53 | none in 600 | 39 | 48 |

So the simulator shows both the collapse and its cure, and CI holds the counts. With the queue off, 24 random scripts had the same digests as before.

**What misses the aim of 1.2 times.** With datagrams, over 40 seeds at 100 ms, a device dials 8.8 times against 7.1 with room. The test's ten seeds gave 9.0 against 6.9, so its limit there is 1.5.
After an outage of only two minutes it is 9.5 against 2.2. The cause has not been traced.

**What it leaves out.** Servers never wait for a processor, and no program is ever stopped. Only Go tests can turn it on, so no random script runs with it.
A timer that is all but due is set again and again while the clock stands still. That tripped the check for silence once, so the simulator waits 20 ms each time. The product goes through the queue each time, and we have not counted how often.
