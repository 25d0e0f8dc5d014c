# Other things that could be written and not read

State: fixed

**Found by** readings: a model tester's leads (large vaults), a model's reading of the libraries, and a pass over each call of `format.Encode`. None was shown on the real programs.

| Written | Its reader | Now |
|---|---|---|
| an estate with over 3,500 names, any stored list of over 32,768, any stored text that is not UTF-8 | called the store damaged | reads it |
| a push endpoint that is not UTF-8 | ignored the subscription | `Subscribe` refuses it; one that is already signed is read |
| a mailbox head with 31 devices' statements, a long chain and removals | refuses a head over 128 KiB, and with it the check-in | statements give way, in turn, and then receipts |
| a backup frame in which a large value followed a nearly full batch | takes 4 MiB | a large value has a frame to itself |

**Cause.** One decoder, whose limits guard against peers, also read what the device had stored for itself. The encoder had none.

**Fix, and why it is not a refusal.** A check before each write would have turned a list that has grown into a vault that can never save again, and left ruined stores
ruined. So `format.DecodeStored` reads whatever `Encode` can write. What is signed already passes `ParseRevision` in `Replica.write`, and a refusal there
fails one command. What is sent passes `Letter.Marshal` in `Replica.Seal`, which logs a letter past its readers' limits; each list is bounded where it is made, and
dropping the letter would help nobody. With that log turned into a panic, 500 simulator seeds never reached it.

**Checked, and right.** Subscriptions take at most half of what a link key may sign, so they do not stop keeps. Tail records, backup batches, packed links and a summary's runs stay under the array limit by their sizes.

**Two more, fixed later.** Each was repeated in a test with a made-up letter or value, and not on the real programs.

- The largest statement, beside the longest chain and the most removals, made a head of 195,225 bytes. The acts now give way last. The deposit's parts have them too, so only a reader that has never heard of the writer is left waiting, where before every reader was. `TestAHeadFitsWithTheLargestStatement`.
- A stored value of 5 MiB failed `backup`. A backup's frame may now have 1 GiB, and is read as it comes, so a false length costs no memory. Earlier releases call such a backup damaged; they could not write it. `TestABackupTakesAStoredValueOfAnySize`.

**Changed tests.** `TestWriteRefusesWhatReadWould` checks the same sizes on a bundle, whose limit is still 4 MiB.

**Left.** The records' own codec was not part of this pass.

**Tests.** `TestWhateverIsStoredIsReadAgain`, `TestAnEndpointThatPeersCannotReadIsRefused`, `TestAHeadFitsItsSlotAndLeavesOutNoStatementForGood`
(of the trimming alone, with letters of those sizes), `TestALetterPastItsReadersLimitsIsLogged`. The backup's frame has none.

**Cost.** One pass over each letter's CBOR framing; not measured.
