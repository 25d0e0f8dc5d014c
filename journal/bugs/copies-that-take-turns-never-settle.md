# A folder and its copy that take turns by mailbox never settle

State: open

**Found by** a model tester, on the real programs. 0.5.0 does the same.

**How it shows.** A folder, its copy and a peer each run `sync` in turn. The two copies raise `restored`. Nothing is lost.

1. Through 14 rounds the copies exit 0 and 7 by turns, and the peer can keep calling edits local-only.
2. If one copy syncs straight after the other, it can write over that one's deposit. The peer then sees no sign of those edits, and its `sync` exits 0. They stay local-only on their author, and a small one arrives after its next turn.
   Several quotas of them had not arrived after 30 rounds in that order.

`sync` also exited 0 where there was a sign. That [is fixed](a-copy-hides-what-the-other-has-stated.md).

**Cause.** Of the first, by a reading: a device tells a running copy from a restore by being overtaken twice in one run. Each `sync` is a new run, so it takes itself for restored again, and a restored device acknowledges nothing.
Of the second: the copies share a slot, and a peer fetches only from the deposit with the higher counter. To the peer, the first overwriting looks just like a restore.

| Option | Verdict |
|---|---|
| Fail `sync` while a silent peer says that it is restored | tried. It ended the second in three orders of three. But every device then fails after a plain restore, which was [itself a bug](W2-what-a-restored-sponsor-leaves.md). By a reading it also lasts only until that peer is refilled |
| Leave the slot at the first sign, so that nothing is written over | not built. By a reading, a disk that is put back later would then look in the old slot, and miss that sign of its restore |
| Remember between runs that a copy is running | not built. A real restore would then pass for a copy, and the device would vouch for edits before it is refilled |

**What to do.** Run `keystead renew --keep-old` on the copy, as the alarm says. Every edit then arrives, and `sync` succeeds everywhere.

**Tests.** `lab/sim/known/copies-in-turns-leave-a-peer-local-only.txt` and `TestSyncFailsAfterOneCopyHasWrittenOverTheOthersDeposit` are expected to fail.
