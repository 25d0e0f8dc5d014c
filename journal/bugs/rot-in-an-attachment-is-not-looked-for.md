# A device erased without looking for rot in its attachments

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it showed.** An attachment rotted on the phone, which purged the record and erased it beside a laptop with a good copy. With the laptop gone, `undo --paper` could not bring the attachment back.

**Cause.** A chunk was checked only when it was used.

**Fix.** A device reads all its chunks before it erases, and once a week, 8 MiB at a time. It does not erase to a checkpoint that has rotted. For an attachment it waits up to a day, and `status` says so.

**Not chosen.** Withholding the agreement too. Each device checks its own copy before its own erasing, and keeps a purged attachment for 30 days after that. A wait with no end would let one chunk that is lost everywhere stop all erasing.

**Test.** `TestADeviceFindsRotBeforeItErases`, whose first form was expected to fail; `TestALockedDeviceFindsRotWithinAWeek`; `TestRotHoldsUpErasingForADayAndSaysSo`.

**Cost.** Each erasure reads every chunk, beside other work if there are over 8 MiB. Not timed.
