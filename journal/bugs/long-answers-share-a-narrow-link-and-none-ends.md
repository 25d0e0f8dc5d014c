# Six long answers shared a narrow link, and none came whole

State: fixed

**Found by** the simulator, in `--turns` seed 13003038.

**How it showed.** A device at 64 kbit/s that only takes turns showed two edits as local-only for ever.

**Cause.** It reads six boxes at once. Each answer is one message with every peer's head, and cannot be resumed. They shared the link evenly, the scheduler saw no byte of a message until all had come, and after 26 s it dropped them all. The next turn did the same.

**Fix.** The scheduler looks every 2 s at the bytes that each connection has brought, counted beneath TLS. While they come to 2 KiB a second in all, an answer is not given up, for 80 s at most. If several have been coming for 5 s and none has ended, all but the furthest are closed, and asked again one at a time.

**Not taken.** Going by silence alone: overloaded servers look the same, and closing their connections would add handshakes to a crowd. A longer wait alone: six answers still outlast a `sync`. A mailbox makes way only once for an answer, or a liar with an endless one would keep the rest unread.

**Test.** The scenario `local-only-in-turns-on-a-slow-link`. Seed 15 failed before, and none of 240 does now.

**Cost.** On such a link, a second handshake for each mailbox that made way, and the bytes that it had sent.
