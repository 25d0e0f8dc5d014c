# Beside a hung mailbox, `sync` ended before it met a stranger

State: open

It is fixed for a `sync` with the default 30 s, and open for one with under 20 s.

**Found by** a model tester (the fixes to mailboxes and restores): `short-syncs-never-meet-beside-a-hung-mailbox` and `sync-gives-up-as-it-meets-a-stranger`.
Both came with [the wait for slow mailboxes](S4-a-slow-mailbox-is-not-waited-for.md), and were never released.

**How it showed.** Two devices had each taken new keys while apart, and one was online by a relay. With one mailbox of three hung, the other's `sync --timeout 15s` failed five times of five.
With all of them hung, a plain `sync` gave up after 20 s of its 30, and said that no other device had answered.

**Cause.** Each process began the wait of 20 s anew, and dropped the steps that it had put off. And once it took those steps, nothing kept the round open for the stranger's answer.

**Tried, and undone.** `Sync` told the scheduler its deadline, and the wait for mailboxes ended 10 s before it, or halfway if that was later. The short `sync` then met its peer.
A model tester of that fix ran `doctor`, which syncs for 5 s, beside a mailbox that answered 4 to 8 s late with word of a removal. The removed phone was met first, and read a new password, in 8 runs of 8 (`doctor-gives-a-removed-phone-the-new-password`).
That is worse than a `sync` that fails and says so.

**Considered, not built.** Carrying the time waited from one process to the next has the same fault. Four runs of `doctor` would add up to 20 s, and none would have given that mailbox its 8 s.
Within a short run, a hung mailbox and a slow one with word of a removal look alike, so this is the price of waiting for slow ones.

**Considered too.** Going ahead after 10 s once enough mailboxes have answered for a `sync` to count. A removal that had reached only the slow one would then be missed, if that took 10 to 20 s. That would trade a secret for time.

**A second reading,** by a model that ran nothing: this meets the test for [a limit](../limits.md). Within a short run the two mailboxes give the same bytes, and the other rule was shown to give a removed device a password.
The run fails and says so, the default timeout mends it, and promise 5 allows 30 s.

**Fix of the rest.** After a step that was held up, the round waits for the answer.

**Failed fixes.** Shortening the wait only for a vault that is not connected missed the command, which connects first.
Waiting for the answer only while a mailbox was still unheard missed a dial that fails in the end.

**Test.** Both cases of `TestOneSyncMeetsAStrangerBesideSilentMailboxes` failed before. "A short one" is now expected to fail, and so also guards against a shorter wait.

Two devices that renewed in the usual way now [open each other's deposits](H1-new-keys-cannot-open-a-deposit.md) and need no meeting, so the test uses `renew --keep-old`.

**What to do.** Run one `sync` with the default timeout, or a daemon.
