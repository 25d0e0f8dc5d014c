# The daemon: whoever has the vault open serves the others

**Decision.** Whichever process has the vault open serves the others over a socket in the device's folder, and its own command is a
client too. A quick command makes others queue for a second before it serves them. A locked daemon has the collector overwrite freed
memory. It no longer unmaps its program, which had lowered only the figure.

## The problem
The store admits one process. Every command must work with or without a daemon, and some commands hold the vault for
minutes: `invite` waits for a person, `sync` for the network, and any command may sit at a prompt. The obvious shape, an
interface with a local and a remote implementation, writes each of some forty operations three times and still lets an
`invite` lock everyone out.

## Options
| Option | Why not |
|---|---|
| A local and a remote implementation of one interface | two paths per operation, of which tests cover one |
| Send the whole command line to the daemon | editors, prompts, relative paths and child processes belong to the caller, so they would need a protocol of their own |
| Start a background agent on demand | a process outlives the command, with the folder open while someone copies it, and with the first caller's network settings |
| **Chosen:** the holder is a host, and its own command is a client of it over a pipe | one path; an operation is one line |

The first three were rejected on paper and not built.

A host yields to a higher role (brief, syncing, inviting, daemon, replacing the identity), so that network settings and
long work belong to the process that asked for them. Hosts therefore vanish under their clients. The host sends `started`
before it runs a call: a client that loses the host before that frame tries the next one, and after it reports that the
outcome is unknown. No edit is ever made twice. A stream's end is a frame of its own, so a killed `attach` cannot pass for
a short file.

A passphrase buys a lease for one session. The vault stays unlocked while any lease or an explicit `unlock` exists, but
each call checks its own session, so `invite` lends its keys to nobody.

## Should a quick command serve others, or make them queue?
We expected serving to be faster, since guests would share one opening of the vault. Twelve `set` commands at once, 3,000
records, real Argon2id, varying only the constant `briefHold`, in alternating runs on a busy 32-core machine:

| | First done | Last done |
|---|---|---|
| serve at once, as first written | 1.6-2.3 s | 12.6-15.1 s |
| serve at once, and hash nothing while closing | 0.28-0.39 s | 4.6-5.0 s |
| **queue, and serve only after 1 s** | 0.22-0.36 s | 2.2-3.5 s |

The guess was wrong. Each guest must prove the passphrase anyway, and the host leaves as soon as its own command ends. At
first it finished every guest's hash before leaving and each guest hashed again under the next host, which is quadratic.
A device on which one hash takes over a second would have met that with the chosen setting too, so a closing host now
refuses to hash. Queueing also means that killing one quick command cannot fail another.

## What a locked daemon remembers
Dropping the records and calling `debug.FreeOSMemory` looked sufficient. Searching a locked daemon's memory for a marker
put in every password showed that it was not: 13 copies were left at 3,000 records and 2 at 30,000, in freed objects on
pages still partly in use. Go strings cannot be cleared. With `GODEBUG=clobberfree=1` the collector overwrites what it
frees, and the search found none in seven runs. The runtime reads that setting only at start, so the daemon executes
itself again with it. Its cost was lost in the noise (`set` p50 9.0 and 14.2 ms with it, 10.3 and 10.9 ms without). It
does not cover goroutine stacks, swap, or Windows.

Resident memory after locking, in the order in which it was found:

| Held by | At 30,000 records | Remedy |
|---|---|---|
| the store's memory map | 17.9 MiB | the library releases it on locking |
| pooled encoder buffers, which outlive one collection | 3.4 MiB | collect twice |
| the runtime's own tables, sized by the peak heap and the cores | 5-11 MiB, over a live heap of 1 MiB | none |
| the program's file, shared with every command | 11-13 MiB | none: unmapping it was tried, and dropped |

Nearly all of the program's file is mapped, most of it only for starting and unlocking. For three releases the daemon dropped
those pages on locking, which took it from above the goal of 20 MiB to 12.5-15.7. **That lowered the resident size and freed
nothing**: the pages stayed in the page cache, which the kernel could reclaim before too. So it is gone. Without it a daemon that has
been unlocked holds 19.6 MiB at 3,000 records and 21.9 at 30,000 (one run, six cores), of which 6.7 and 9.1 are its own.
On 32 cores its own were 9 to 13 MiB. `GOMAXPROCS=8` gave 10.7 MiB against 12.6, in one run; we kept the cores.

A locked daemon also grew, to 31 MiB, by taking in edits. So it looks every 3 s, and in a pause above 18 MiB it collects
and unmaps the store. Below that it is left alone, since the next edit must fault those pages in again;
that cost was not measured. The first trigger was 4 MiB of allocation, checked every 5 s. It left 21.5 MiB two seconds
after 100 edits, and put no bound on the size.

Resident MiB from `scripts/bench-cli`, but with a plain `go build` and `GOMAXPROCS=32` on four cores, beside `72bdadd`, while the program was still unmapped:

| Records | Build | 2 s after locking | 10 s after a peer's 100 edits | 10 s after its import |
|---|---|---|---|---|
| 3,000 | `72bdadd` | 22.1, 21.8, 22.6 | 24.0, 23.9, 24.1 | 25.9, 26.4, 24.4 |
| | `98c3b52` | 15.3, 13.9, 13.8 | 13.6, 12.2, 12.2 | 13.2, 12.0, 11.9 |
| 30,000 | `72bdadd` | 27.2, 25.4, 24.7 | 27.9, 26.7, 26.4 | 28.3, 27.0, 31.5 |
| | `98c3b52` | 16.6, 18.0, 15.9 | 14.0, **21.2**, 13.4 | 16.2, 16.5, 15.0 |
| | with the fix below | 15.4, 17.8, 17.3, 16.2 | 13.1, 15.7, 15.5, 13.5 | 15.4, 15.7, 17.1, 15.0 |

The daemon rests only if it has grown since its last rest. A size read just as a command began hashing would put off
later rests, which may explain the 21.2; we did not confirm it. Growth now counts from the least size seen since.

Earlier single runs, at 3,000 and 30,000 records, gave 22.0 and 23.2 MiB after locking for `72bdadd`, and 13.5 and 14.8
with the first trigger. Five idle daemons with direct links held 20.1 to 21.5 MiB over three minutes in two runs of
`72bdadd`, and now hold 12.0 to 15.6 (10.0 to 14.4 with the first trigger). In every run in the table, a search of the
locked daemon's writable memory found no password or address, where the unlocked one gave 54,000 or 540,000 matches.

## Smaller choices
- The socket is in the device's folder. A runtime folder differs between a login session, cron and a service, and they
  would not find each other. A path past the kernel's limit is reached through `/proc/self/fd` or a short symbolic link.
- Frames are CBOR with strings as bytes, because JSON would alter a value that is not UTF-8.
- A waiting `join` has no vault to serve, so its socket only turns others away. They first allow it a second, in which
  a scripted join is over. Waiting for it, as a daemon does, would hang a shell's completion for up to ten minutes.
- The daemon starts locked even if a passphrase file is in its environment, since that variable is often set for a whole shell.
- `sync` exits 0 beside an alarm: its code answers only whether an edit is local-only. `status --check` answers both.

## Who waits for whom

- With no daemon, quick commands queue for the vault. `invite` serves the others while it runs, `sync` after its first
  50 ms, and most other commands after a second. A command gives up after 30 s on a `recover`, or on an app that holds the vault and serves nobody.
- While `join` waits, other commands exit 1 after a second and say why.
- A passphrase given to one command opens the vault to that command alone. Only `unlock` opens it to all.
- `lock` gives running commands 3 s. One that takes longer, such as `attach` from a slow pipe, fails with exit code 3.
- A daemon that starts during a `sync` takes it over; one that starts during an `invite` or a `join` waits for it.
- `join`, `recover` and `paper-key replace` make a running daemon step aside. It comes back locked.
- After a failed write a daemon is offline for 5 s, or until a `sync`. If it then cannot read its store, it exits 1,
  as it does once [another program has changed its files](../docs/use/cli.md#the-devices-folder). If only its socket is removed, it makes a new one within 3 s.
