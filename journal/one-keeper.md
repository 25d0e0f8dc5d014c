# One device keeps an absent peer's backlog

**The problem.** Each device that saved uploaded all that an absent peer lacked, to three mailboxes, though another had left the same pages there. Another's deposit counted only if it had everything, and one's own new edit ends that. `keystead-lab link drawer` showed 1.7, 3.9 and 8.4 MB for one password beside devices 1,000, 3,000 and 10,000 edits behind.

The rules are in [the specification](../docs/spec/sync.md#keepers).
