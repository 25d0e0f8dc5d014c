# The simulator's turns

`settle` has every device online at once, which hid stalls that phones meet. The command `turns` stops them all, and gives each one `sync` at a time in a new process, so that only mailboxes carry anything. `--turns` puts it at the end of random scripts.

It found [two stalls](bugs/H4-waits-with-no-end.md). With those fixed, 299 of 300 seeds passed.

- **Seed 89 still fails.** A 31,804-byte piece of a snapshot never fits the 24,576 bytes that a simulated quota of 48 kB leaves beside dismissals. It passes with 96 kB. A real mailbox's quota is at least 1 MiB, and a piece at most 256 KiB. I first took it for acts that pass the quota.
- **A turn must end as the library does**: `Settle`, `Leave`, one flush, and nothing more. Without `Settle`, 40 seeds of 300 forgot acknowledgements. Running on after `Leave` repeats check-ins without end.
- **Seed 414, without turns, failed once** under the narrower excuse for local-only edits, and passed when given five more minutes. A checkpoint was written during `settle`, and its snapshot had to cross a link of 256 kbit/s. Later changes moved the timing, and its script then passed 30 seeds. The cause is not established.

Not covered: devices that stay locked or away, turns by bundle, and progress in each single round.

`awaitsUnlock` once excused local-only edits here too, though turns never ask again after unlocking. It is now only for `settle`. The same 300 seeds pass without it, and 998 of 1,000 fresh ones; [the other two](bugs/H1-attachments-stall-in-turns.md) fail with it too.
