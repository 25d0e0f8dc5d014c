# W2. A deposit of version 1 is dropped if an attachment did not fit

State: fixed

**Found by** a model tester (the operator's tools).

**How it showed.** A phone on f97c062 attaches 20 MB, changes a password, syncs and is lost. The upgraded laptop fetches the password at every `sync`, throws it away, exits 0, and shows the old one.

**Cause.** Edits of version 1 are gathered in memory, and sealed once their attachments are there. The end of a bundle sealed them regardless. The end of a deposit did not, and a deposit has only as much of a file as the quota takes.

**Fix.** The answer to a deposit's last part seals what has been gathered. If its snapshot is missing, it is left for another mailbox to complete, since giving it up there would spoil that one's transfer.

**Test.** `TestAnOldDepositIsTakenWithoutTheRestOfItsAttachment`, with the real programs of f97c062.

**Cost.** None measured. The attachment shows as still to come.
