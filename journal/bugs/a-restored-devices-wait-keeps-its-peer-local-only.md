# While a restored device waits for a gone peer, its other peer shows edits as local-only

State: open

**Found by** the simulator, in a random script with datagrams, which failed `converge` in 4 seeds of 10. It was not tried on the real programs. No value is lost, and the error is on the safe side.
It is not new: the short script below fails 17 seeds of 20 on 0.7.0, and as many now.

**How it shows.** A disk is put back, and pairs a peer's folder again before it notices. Its only other peer is gone, and still paired. It stays restored, and the folder that it paired shows edits as local-only, though both hold them.

**Cause.** A restored device's word confirms no edit, so its wait is also its peer's. The wait had two reasons in the traced runs, each intended:

| Run | Why it waits | What ended it |
|---|---|---|
| The short script | [The pairing is in doubt](W-a-newcomer-from-before-the-alarm-refills.md), so only the gone peer can refill it | removing the gone peer |
| The long one | Its own slot has announced what nobody has, so it [waits for every peer](two-rare-ends-of-a-recovery.md#a-restored-device-waits-for-keys-that-are-gone), and one's keys are in no folder | acknowledging the alarm |

After that step the device was no longer restored within 30 s, and no edit was local-only.

**The check may be what is wrong.** `settle` first asks for agreement, and only then removes gone peers. It lets the restored device wait until then, but not that device's peer. It was left as it is, since an excuse would hide other faults.

**Test.** `known/peer-of-a-restored-device-stays-local-only`, expected to fail. It does in 8 seeds of 10, and in none without the gone peer.
