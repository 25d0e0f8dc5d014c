# The lab counted a late file as lost, and passed runs in which vaults were cut off

State: fixed

**Found by** models' runs of the lab.

**Late or lost.** An attachment that a final store could not read was a `no_loss`, whatever the reason. It is now a violation of `converged` if the record lists it, the store asks for its chunks and never had them all, and a survivor's store gives back its very bytes.
If any of those fails it is a `no_loss` as before, so no run passes that failed. `TestAFileThatHasNotComeIsLateOrLost` has a row for each condition. The workload that showed it was not run again.

**Cut off.** With 80% of the servers withholding, 11% of pairs had no path and the verdict was "no violation". That is true, since the promise needs a path. The summary and `cut_off` in the report now name each vault that had none for over 30 s (`TestTheVerdictNamesAVaultThatWasCutOff`).

**The trial of deeper mailboxes** in `keystead-lab promises` turned every open mailbox into a liar, those on standby too, and then failed for want of an honest one. It now turns those in use, as its promise says.
