# A fast clock on the remover applies a thief's edits

State: open

It is fixed where the device that stored the edit had measured that clock. What it has not measured cannot be fixed. A measurement that it has dropped could be.

**Found by** a reading of the table of attackers against the code, and then the simulator. 49c67af has the same rule.

**How it showed.** The laptop's clock is an hour ahead of the NAS's, and `status` says so. It removes a stolen phone. Ten minutes later the thief's edit reaches the NAS, ahead of the removal. It applied everywhere, with a notice and no alarm.
A NAS whose clock is years behind gave him all the time until the removal arrived.

**Cause.** A device keeps what it had stored before the time in the removal, and compared two clocks that it knew to differ.

**Fix.** When a removal comes, the device stores how far its signer's clock was measured to be ahead, and takes that off the removal's time. This only ever keeps less, so a false measurement gives a thief nothing.
A [slow remover](W5-slow-remover-holds-a-synced-edit.md) still gets no allowance.

**A wrong guess.** Using the latest measurement. The thief's edit was held at first, and applied once the laptop's clock was put right or the laptop was renewed.

**What is left.** A difference that the device has not measured: under five minutes, new since the two last exchanged statements within a minute, or that of keys that it has not met or no longer counts as paired. [The paper key](S1-the-paper-key-has-no-clock.md) names the device whose clock it used.
The edit then reached it, by every clock that it can read, before the removal was signed, just as the owner's last edit does. Keeping nothing would hold every synced edit that a remover had missed.
A device on 49c67af still keeps such an edit. Its programs open a folder and a backup that have the new entry, and then apply the edit.

**A measurement that is dropped.** A model tester of the fix showed that on the real programs (`overruling-ignores-the-measured-lead`). A skew is stored with a peer, and goes when the thief removes that peer, or it takes new keys.
So the lead is 0 just when `--paper` is needed. The skew would have to be kept for the folder. That was not tried.

**Tests.** The scenario `fast-remover`. `lab/sim/known/unmeasured-fast-remover.txt` shows what is left, and `renewed-fast-remover.txt` the dropped measurement.

**Cost.** One small entry on disk for such a removal, which 49c67af passes over. If the remover's clock was put right after it was last measured, a synced edit that it had not seen may be held, with a warning.
