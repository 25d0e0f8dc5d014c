# The figures, on a quiet machine

**Decision.** A published figure comes from a machine that runs nothing else, with the old and the new commit run in turn. All the
figures here are of format version 1. [docs/performance.md](../docs/performance.md) has the current ones.

## The problem

The published figures were those of `72bdadd`, and each change since had been measured on a machine shared with other work.
So we ran `72bdadd` ("before") and `a489611` ("now") in turn, three times each with no warm-up, on a 32-core AMD EPYC virtual
machine that ran nothing else. Devices and servers each had a fresh one. Its host had other tenants. Both commits were release
builds, driven by their own `keystead-lab`. The commands are in [performance](../docs/performance.md), and every run is below.

To save time, some benchmarks overlapped, on separate processes but one disk:

- The wakes, `restart` and the 30 paced edits, which mostly sleep, ran beside the 1,000 edits and what followed. "Now" had six
  wake and restart benchmarks behind it, and "before" two.
- Faults ran two at a time, as did the two sizes of `bench-cli`. The joins of "now" began 32 s into `bench-cli`.
- git, Syncthing, and every relay and mailbox run had the machine alone. git ran just after each "before", Syncthing after the
  first only, strelaysrv (with an Ed25519 key) after each "before" relay, and DERP after each "now" relay.

## What we got wrong

**We expected a quiet machine to give better figures than a busy one. For the servers it gave worse.** The mailbox had met
5,000 a second in four busy runs of four, and a p99 of 20 ms in three. Here it met them in two of three and in none. The relay's
connects fell from a median of 4,377 to 2,924, and from 2.3x strelaysrv's to 1.9x. The peers and `72bdadd` were slower here too,
so we suspect the host, but did not show it. `keystead sync` had just met 10x git pull on four busy cores, and misses it here.
We publish these runs, because they are the latest and ran side by side.

| Against `72bdadd` | |
|---|---|
| Better, with ranges apart | an app's start (43 to 35 ms); later wakes at 3,000 records (22 to 14 kB); a paced edit's bytes (80 to 62 kB); the mailbox's p50 at 3,000 a second; one message in flight |
| Ranges overlap | an edit's time, a running device's reconnection, joining, the first wake, connects, 16 in flight, the mailbox's rate and p99 |
| Worse | the mailbox's memory under load (346-377 to 407-471 MiB), and for a watcher (7.5-7.8 to 8.0-8.7 KiB) |

One wake at 30 records took 95.6 kB, of which the waking device's own sockets had 16.0. We have no trace of it.

## Devices

Times are in ms, and a pair is p50 / p99.

| | Now | Before |
|---|---|---|
| 1,000 edits | 2.79 / 4.63; 2.97 / 5.02; 3.10 / 5.03 | 3.13 / 5.01; 2.84 / 4.48; 3.01 / 4.73 |
| kB for each | 27.8; 27.4; 28.2 | 28.0; 28.0; 27.9 |
| 30 paced edits | 3.58 / 4.51; 3.71 / 4.83; 3.59 / 7.18 | 3.68 / 4.68; 3.78 / 5.42; 3.57 / 4.77 |
| kB for each | 62.6; 62.6; 62.1 | 81.6; 78.5; 80.2 |
| Relay dead | 3.09 / 5.40; 3.14 / 5.33; 3.20 / 5.57 | |
| Frozen | 3.13 / 5.64; 3.13 / 4.85; 3.21 / 5.34 | |
| Tampering | 2.86 / 4.89; 3.21 / 5.63; 3.30 / 5.77 | |
| Flooding | 2.90 / 5.01; 3.23 / 5.56; 3.22 / 5.37 | |
| Reconnect, running | 9.51 / 11.14; 9.92 / 13.65; 10.23 / 11.87 | 10.85 / 15.20; 10.16 / 12.31; 10.25 / 13.56 |
| From starting an app | 32.4 / 39.7; 34.8 / 39.3; 35.8 / 41.4 | 43.7 / 50.8; 43.0 / 46.0; 42.7 / 52.6 |
| `keystead sync`, on disk | 20.0 / 23.6; 19.9 / 22.8; 20.9 / 25.0 | |
| The whole command | 24.3 / 28.8; 24.4 / 26.7; 25.5 / 31.0 | |
| Join | 69.8 / 78.1; 76.8 / 81.5; 76.2 / 82.3 | 80.1 / 82.0; 79.1 / 82.0; 74.8 / 81.0 |
| Join, separate edits | 202 / 241; 208 / 220; 220 / 225 | |
| Relay restart | 1,365 / 1,588; 1,263 / 1,736; 1,351 / 1,900 | |
| Mailboxes only (on the servers' machine) | 5.19 / 8.89; 5.14 / 7.62; 5.23 / 8.42 | |
| Attachment saved, on all (the same) | 965, 4,295; 916, 4,121; 1,001, 4,395 | |
| Edits meanwhile | 14.1 / 33.8; 14.3 / 32.5; 16.4 / 33.1 | |

| Peer | Runs |
|---|---|
| git pull, 10 missed | 198 / 207; 187 / 200; 185 / 200 |
| git clone | 219 / 232; 191 / 199; 184 / 196 |
| git edit, push and four pulls | 274 / 292; 268 / 291; 267 / 291 |
| Syncthing's edit, tuned watcher, relayed | 54 / 85, and 18.4 kB |

| Three wakes in a row, IP kB | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Peers online, before | 23.6, 22.5, 22.2 | 23.5, 22.7, 22.2 | 21.6, 22.0, 21.5 |
| Now | 25.5, 14.7, 14.2 | 22.8, 14.8, 14.2 | 17.1, 14.7, 12.8 |
| Alone, before | 19.0, 17.7, 17.7 | 17.5, 17.5, 17.5 | 19.0, 17.7, 18.0 |
| Now | 15.8, 14.1, 14.1 | 16.5, 13.6, 13.6 | 20.2, 13.8, 13.8 |
| 30 records | 19.1, 14.4, 14.5 | 19.0, 17.5, 13.4 | 16.2, 95.6, 13.2 |
| 30,000 | 17.0, 15.0, 13.2 | 15.6, 16.2, 12.9 | 25.1, 15.4, 14.6 |
| Direct links | 51.5, 46.3, 46.8 | 52.9, 48.8, 41.0 | 56.6, 49.0, 48.4 |

| `bench-cli`, now | 3,000 records | 30,000 |
|---|---|---|
| `get` | 7.5 / 17.1; 7.9 / 17.0; 8.4 / 17.4 | 7.5 / 10.1; 7.8 / 10.7; 8.2 / 11.4 |
| `set` | 8.6 / 11.8; 9.3 / 11.9; 9.3 / 12.1 | 8.9 / 11.5; 8.9 / 11.7; 9.9 / 12.9 |
| `ls` | 24 / 32; 26 / 31; 24 / 30 | 155 / 212; 165 / 226; 176 / 222 |
| `get`, no daemon | 187 / 202; 197 / 229; 206 / 243 | 244 / 274; 243 / 272; 272 / 309 |
| MiB, never unlocked | 15.9; 16.0; 16.1 | 16.2; 15.9; 16.1 |
| Unlocked | 31.9; 29.7; 30.5 | 129.7; 129.2; 127.2 |
| Locked again | 12.9; 13.0; 13.0 | 14.6; 17.9; 16.3 |
| 100 edits later | 16.0; 10.8; 11.4 | 13.1; 16.0; 16.6 |
| An import later | 11.1; 12.0; 11.2 | 13.6; 16.4; 17.8 |

## Servers

| Relay | Now | Before | DERP | strelaysrv |
|---|---|---|---|---|
| KiB idle | 8.6; 8.1; 8.7 | 8.7; 8.3; 8.6 | 64.6; 66.7; 62.9 | 36.7; 35.0; 34.5 |
| Connects a second | 2,695; 3,448; 2,924 | 3,236; 2,688; 3,106 | 1,189; 994; 1,186 | 1,767; 1,361; 1,565 |
| Thousand messages a second, 1 in flight | 79.2; 92.3; 68.4 | 57.5; 67.1; 63.0 | 38.6; 27.5; 36.1 | 92.8; 75.9; 63.1 |
| 16 in flight | 416; 382; 466 | 500; 392; 417 | 161; 117; 142 | 569; 578; 409 |
| Herd: seconds; MiB | 3.41, 140; 3.18, 141; 3.45, 144 | | | |

| Mailbox | Now | Before |
|---|---|---|
| Check-ins a second | 5,197; 5,084; 4,310 | 4,538; 3,989; 5,182 |
| At 3,000 a second, ms | 3.8 / 43.5; 4.4 / 23.5; 3.9 / 54.5 | 8.6 / 47.2; 15.3 / 75.1; 7.0 / 71.0 |
| A wake at 1,000 a second, ms | 8.2 / 46; 10.0 / 117; 8.3 / 40 | 7.2 / 33; 12.0 / 533; 9.2 / 105 |
| Wakes for a second of CPU | 1,293; 1,273; 1,294 | 1,316; 1,247; 1,285 |
| KiB for a watcher | 8.0; 8.7; 8.6 | 7.5; 7.7; 7.8 |
| Most MiB at a phase's end | 471; 460; 458 | 373; 375; 377 |

## Figures that were not measured again

These were published with `72bdadd`. The code under them has changed, so the manual no longer gives them as current.

An idle daemon with direct links took 16.3 kB of IP bytes in a whole hour. That hour had no beacon, which is one wake every six
hours. By arithmetic, idling cost 22 kB an hour over IPv6, and 29 kB off Linux or through a proxy. With a relay lying in each
of nine ways, an edit's p99 was 5.2 to 6.6 ms. A relay connection that had sent 1 kB held 10 KiB, and after 100 kB, 16 KiB.

`keystead-lab bench history --data /dev/shm`: one run, on tmpfs, *busy*, so the sizes are exact and the times rough.

| After | Statement | Anti-rollback state | Disk (most seen) | Start-up | Unlock | First sync |
|---|---|---|---|---|---|---|
| 100 edits | 446 B | 3,231 B | 2.2 MB (2.5) | 53 ms | 25 ms | 108 ms |
| 1,000,000 edits | 484 B | 3,886 B | 6.0 MB (10.7) | 12 ms | 42 ms | 250 ms |

`go test -v -parallel 10 ./lab/natlab`, three runs, *busy*, with real NATs in network namespaces.

| Event | Until it works again |
|---|---|
| Daemons start behind NATs that can be punched | direct in 1.7-2.0 s |
| A direct link dies silently | 20-30 ms, by relay |
| The device gets a new address | 0.5-0.6 s |
| It wakes from sleep, forgotten by its NAT | 0.9 s |
| Its NAT forgets it silently: sender; idle receiver | 5.1-5.2 s; 22-25 s |
| A NAS named with `--peer` restarts, with no servers | 22 s |

All *busy*. The merge is `go test -run xxx -bench . -cpu 2 ./internal/records`, without cryptography or disk.

| | 3,000 records | 30,000 |
|---|---|---|
| Loading a snapshot | 3.8-4.0 ms | 47-50 ms |
| Reading a record; merging an edit | 2.5 µs; 9 µs | 2.4 µs; 9 µs |
| Making a snapshot | 4.6-5.8 ms | 66-75 ms |
| Searching | 2.0-2.2 ms | 28-41 ms |
| Importing, parsing aside | 23-26 ms | 233-264 ms |

## Again at 6ceec6f

b13173b and 6ceec6f in turn, on a family 25 machine of their own, with git and Syncthing after each run of b13173b. The host kept the machine waiting
for 99 s of processor time in the first new run, 7 and 8 s in the others, and 18 to 35 s in the old ones. Times in ms; a pair is p50 / p99.

| | 6ceec6f | b13173b | Peer |
|---|---|---|---|
| 1,000 edits | 10.82 / 33.86; 2.96 / 5.73; 3.37 / 7.14 | 3.45 / 10.23; 3.00 / 9.61; 3.38 / 8.56 | |
| 30 paced edits | 4.40 / 19.82; 3.75 / 5.16; 4.01 / 4.93 | 3.98 / 13.16; 3.74 / 6.28; 4.13 / 7.57 | Syncthing: 56 / 85; 57 / 148; 73 / 124 |
| p99, relay dead; frozen | 6.27, 5.11, 6.10; 8.62, 11.44, 5.10 | | |
| p99, tampering; flooding | 19.55, 7.05, 5.11; 13.82, 16.11, 5.20 | | |
| Mailboxes only | 4.70 / 15.04; 4.77 / 12.75; 5.12 / 9.68 | | |
| Reconnect, running, p50 | 11.35; 12.25; 11.99 | 9.86; 10.05; 12.30 | git pull: 211; 206; 200 |
| From starting an app | 35.2; 35.4; 35.0 | 38.8; 35.5; 40.9 | |
| `keystead sync`, on disk; whole | 22.0, 22.0, 20.1; 27.7, 27.0, 25.5 | 21.3, 20.1, 21.2; 27.0, 24.7, 27.0 | |
| Join | 82.8; 78.4; 75.5 | 78.5; 69.7; 78.5 | git clone: 246; 218; 225 |
| Join, separate edits | 237; 242; 250 | | |

The gain of about a tenth in [starting up](device-speed.md) shows here for an app at best, and not for `keystead sync`.

The servers, wakes and commands ran on a family 26 machine: the relay, the mailbox and the wakes at once on separate cores, and then both sizes of `bench-cli`
together. [Performance](../docs/performance.md) has those figures. The relay's runs were, with its peer's in the same round:

| | Keystead | Peer |
|---|---|---|
| Connects a second | 6,250; 6,135; 6,623 | strelaysrv: 3,165; 3,145; 3,067 |
| Thousand messages a second, 1 in flight | 149; 141; 146 | DERP: 93; 95; 103 |
| 16 in flight | 762; 765; 711 | DERP: 304; 318; 256 |

Connects had been 2.2 to 2.5 times strelaysrv's [an hour earlier](relay-second-reading.md), with an Ed25519 library that we then [took out](mailbox-signatures.md), and on
b13173b they had been as many. So the ratio lies about 2, on either side.

## Again at 1c0eb2a

02ce64b and 1c0eb2a in turn, on a family 25 machine of their own, with git and Syncthing after each run of 02ce64b. The host kept it waiting for under 3 s a run,
and yet its speed wandered by a third from one minute to the next. Times in ms; a pair is p50 / p99.

| | 1c0eb2a | 02ce64b | Peer |
|---|---|---|---|
| 1,000 edits | 4.25 / 7.13; 3.57 / 6.20; 5.30 / 10.54 | | |
| 30 paced edits | 6.07 / 10.60; 4.22 / 5.24; 6.12 / 8.70 | | Syncthing: 70 / 169; 56 / 99; 87 / 140 |
| p99, relay dead; frozen | 7.69, 9.03, 6.80; 6.97, 7.28, 6.33 | | |
| p99, tampering; flooding | 6.12, 9.30, 7.15; 6.00, 8.80, 6.68 | | |
| Mailboxes only | 4.65 / 6.68; 6.04 / 9.65; 5.26 / 8.08 | | |
| Reconnect, running, p50 | 12.1; 16.4; 12.2 | 15.8; 11.4; 12.5 | git pull: 217; 238; 205 |
| From starting an app | 37.2; 48.8; 39.4 | 48.7; 32.4; 36.7 | |
| `keystead sync`, on disk; whole | 24.0, 27.4, 23.9; 29.3, 34.4, 29.3 | 27.0, 21.4, 22.4; 34.7, 27.5, 28.3 | |
| Join | 86.5; 113.7; 98.4 | 93.4; 92.2; 75.8 | git clone: 240; 236; 217 |
| Join, separate edits | 226; 275; 259 | | |

The ranges overlap in every row, but the new medians of `sync` and the join are 7% worse. The store's added flushes could be that; we did not find out.

On another such machine, 3cb9a9c and 02ce64b in turn:

| | 3cb9a9c | 02ce64b, or the peer |
|---|---|---|
| 1,000 edits | 3.29 / 6.01; 3.32 / 5.36; 3.05 / 5.29 | 3.63 / 5.67; 3.04 / 4.99; 3.08 / 4.65 |
| Their kB each | 33.7; 34.3; 34.5 | 28.5; 28.2; 27.9 |
| 15 paced edits | 4.02 / 5.76; 3.89 / 5.90; 4.61 / 5.98 | 5.09 / 7.74; 4.62 / 6.57; 3.44 / 5.63 |
| Their kB each | 57.4; 57.9; 58.7 | 59.4; 56.9; 66.8 |
| Connects a second | 3,546; 3,289; 3,135 | strelaysrv: 1,538; 1,645; 1,541 |
| Thousand messages a second, 1 in flight | 64.8; 65.3; 57.6 | DERP: 30.1; 32.9; 38.1 |
| 16 in flight | 400; 453; 348 | DERP: 114; 158; 149 |

So [roundups](roundups.md) save messages and not bytes. Edits in quick succession cost a fifth more bytes, since every deposit is now announced, and their p99 was 6 to 14% worse in each pair.
