# A device erases without looking for rot in its attachments

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** An attachment rots on the phone, which then purges the record and erases it beside a laptop with a good copy. With the laptop gone, `undo --paper` cannot bring the attachment back.

**Cause.** A chunk is checked [only when it is used](L7-a-rotted-chunk-is-not-fetched-again.md), or by `Verify`.

**Not fixed.** Reading all chunks on a timer and before erasing has not been tried.

**Test.** `TestADeviceFindsRotBeforeItAgreesToErase` is expected to fail. It first passes with a `Verify` before the purge.
