# The daemon: whoever has the vault open serves the others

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
| the program's file, shared with every command | 11-13 MiB | none |

A daemon that has been unlocked and locked again stays above the goal of 20 MiB: 21 MiB at 3,000 records and 24 MiB at
30,000. `GOMAXPROCS=4` gave 19.7 and 22.0 MiB; we kept the cores for catching up and unlocking. `scripts/bench-cli`
measures this and the commands' times.

## Smaller choices
- The socket is in the device's folder. A runtime folder differs between a login session, cron and a service, and they
  would not find each other. A path past the kernel's limit is reached through `/proc/self/fd` or a short symbolic link.
- Frames are CBOR with strings as bytes, because JSON would alter a value that is not UTF-8.
- The daemon starts locked even if a passphrase file is in its environment, since that variable is often set for a whole shell.
- `sync` exits 0 beside an alarm: its code answers only whether an edit is local-only. `status --check` answers both.
