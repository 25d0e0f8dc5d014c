# A removed device was not told if its remover had taken new keys

State: fixed

**Found by** a model tester (the fixes to removals). 49c67af has it too.

**How it showed.** A device was removed, and its removers ran `renew` or `recover --keep-others` before they synced. It went on saying that it was paired, with no alarm.

**Cause.** A device left word in the mailbox only of removals that its present keys, or the paper key, had signed. The others do not answer a removed device at first, since they take it that its remover has left word.

**Fix.** A folder also leaves word of the removals of other devices that its earlier identities signed.

**Test.** The scenario `remover-renews-before-leaving-word`.

**Cost.** One dismissal in the mailbox for each such removal, as without the renewal.
