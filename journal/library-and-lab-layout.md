# The layout of the library, the command and the simulator

**Decision.** The root package keeps the public types and the methods that fill them in. The running device is in `internal/device`. The command and
the simulator each give what needs no vault or no world to packages below them. Long tests say so, and `-short` leaves them out.

## The problem

After [the replica was split](replica.md), the next largest piles were these:

| | Before | After |
|---|--:|--:|
| Entries in the root folder | 67 | 30 |
| Lines in the root package; methods of `Vault` | 7,868; about 240 | 3,565; 126 |
| Lines in `cli`; methods of its one type | 7,467; 219 | about 5,900; 200 |
| Lines in `lab/sim`; most methods on a type | 9,467; 199 | 5,797; 123 |
| Processor time of the largest test package | 1,455 s | 190 s |
| Processor time of all tests with `-short`, without building | 2,063 s | 223 s |

The pusher, the follower of the server list, the marks and the log of rejections were all methods of `Vault`, so each could touch all of its fields.

## The library

| Option | For | Against |
|---|---|---|
| Move everything, and leave aliases and one-line wrappers | mechanical | `go doc` shows no field of an alias, and the API would be written out once more |
| Gather the files, and move nothing | no risk | 600 lines a file, and as many methods as before |
| **Keep the public types in the root, and move what does not need them** | `go doc` shows the same; the lock is private to one package | seven small structs have a twin below |

Only the last was built. Most twins are converted as a whole, so the compiler refuses a field that only one has. The limit of 30 entries leaves the API twelve files,
so `records.go` has the `Reader` too, and `status.go` the events. Recovery, import and the move to a new vault stayed in the root, since they string public calls together.

The simulator does not run this code, so no digest vouches for the move. The library's, the command's and the daemon's tests do, and `go doc -all` has the same lines but for where
eleven errors are made. The queues of events and the log of rejections now have locks of their own.

## The simulator

Its checks were methods of the world, and took a whole device. The type checker showed that only 836 lines needed no device at all, but that most checks read just a device's
name, disk and core. Those fields became `model.Device`, and each method that needed no more went to `model`. The checks that start devices or look at servers stayed.
All 749 digests that we compared were the same: each scenario and known bug once, and ten seeds of ten kinds of random script.

Two thirds of its tests' time went to the further seeds of races. Go's limit of ten minutes is for each package, so those seeds are dealt out to four.
A longer `-timeout` would have done for CI, but not for someone who types `go test ./...`.

## Short runs

Only two tests had looked at `-short`. We first left out those that took over two seconds by the clock, and ran a fixed quarter of the scenarios and transcripts. That left 312 s
of processor time, and 574 s with a partly cold build: too near the 600 s that five cores have in two minutes. The clock says little of a parallel test on a busy machine,
so we then ran each test of the eleven dearest packages alone, and went by its processor time. With a warm cache the whole command then took 350 s of it, or 70 s on five cores.
By the clock it took 162 s, at a load of 190 on 32 cores. It has not been timed on a quiet machine.

## Starting programs, and repeats

`lab/rig` replaced the launchers of the check of the promises, and of the upgrade, NAT, phone and browser tests. The benchmarks still prepare their own commands: a session
of its own may change a program's share of the processors. The command's transcripts keep theirs too, since they belong to testscript.

A search for repeated runs of lines mostly found lists of fields, errors and imports. Over function bodies alone, outside tests, it found 26 pairs. Two helpers among them were
worth sharing, and reading found a third.
