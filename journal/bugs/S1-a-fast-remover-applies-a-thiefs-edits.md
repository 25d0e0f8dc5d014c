# A fast clock on the remover applies a thief's edits

State: fixed

**Fix.** [A removal's cut is now what its signer had](../removal-bounds.md), and no clock extends it. The price is that [a synced edit which the remover had missed is held](W5-slow-remover-holds-a-synced-edit.md).
The scenario `unmeasured-fast-remover` fails 20 seeds of 20 at 22f47cc, and none now. The planted bug "keep by the clock" puts the old rule back.

The rest of this file is about the first fix, which measured the remover's clock. I took what that left for a limit of any design, and it was only a limit of keeps by the clock. That code is gone.

**Found by** a reading of the table of attackers against the code, and then the simulator. 49c67af has the same rule.

**How it showed.** The laptop's clock is an hour ahead of the NAS's, and `status` says so. It removes a stolen phone. Ten minutes later the thief's edit reaches the NAS, ahead of the removal. It applied everywhere, with a notice and no alarm.
A NAS whose clock is years behind gave him all the time until the removal arrived.

**Cause.** A device keeps what it had stored before the time in the removal, and compared two clocks that it knew to differ.

**The first fix.** When a removal comes, the device stores how far its signer's clock was measured to be ahead, and takes that off the removal's time. This only ever keeps less, so a false measurement gives a thief nothing.
A [slow remover](W5-slow-remover-holds-a-synced-edit.md) still gets no allowance.

**A wrong guess.** Using the latest measurement. The thief's edit was held at first, and applied once the laptop's clock was put right or the laptop was renewed.

**What that left.** A difference that the device has not measured: under five minutes, new since the two last exchanged statements within a minute, or that of a folder that it has met under none of its keys. A device that was removed before it was recovered or paired again counts as a new folder, and a store that is paired again or made from a backup starts with no measurements. [The paper key](S1-the-paper-key-has-no-clock.md) names the device whose clock it used.
The edit then reached it, by every clock that it can read, before the removal was signed, just as the owner's last edit does. Keeping nothing would hold every synced edit that a remover had missed.
A device on 49c67af still keeps such an edit. Its programs open a folder and a backup that have the new entry, and then apply the edit.

**A measurement that is dropped.** A model tester of the fix showed that on the real programs (`overruling-ignores-the-measured-lead`). A skew was stored with a peer, and went when the thief removed that peer, or either device took new keys.
So the lead was 0 just when `--paper` was needed. That is fixed: a lead is remembered when its peer's state is dropped, and a removal takes that of the latest keys of its signer's folder that were measured.
A clock that is measured to be right ends an earlier lead. The lead is now noted once the roster is rebuilt, since the renewal that names the folder may come in one letter with the removal.

**Not taken.** Starting a renewed peer with its predecessor's skew. `status` and `undo --since` would then go by another machine's clock after `renew --keep-old`.

**Tests.** The scenarios `fast-remover` and `renewed-fast-remover`, and `TestAMeasuredLeadOutlastsThePeerThatItWasMeasuredOf`, five of whose six cases failed before; the sixth guards a clock that was put right.

**Cost.** One small entry on disk for such a removal, which 49c67af passes over. If the remover's clock was put right after it was last measured, a synced edit that it had not seen may be held, with a warning.
So may one if the remover is a copy on another machine, not yet measured, of a folder whose clock was fast. The state has 4 bytes more for each measured peer, and about 25 for each fast one that has gone.
