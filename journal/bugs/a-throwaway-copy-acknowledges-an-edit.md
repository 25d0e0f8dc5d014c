# A throwaway copy of a folder makes an edit count as synced

State: limit

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** A copy of the phone exchanges bundles with the laptop. The laptop calls its edit synced, and the phone lacks it.

**Cause.** The copy has the keys of the phone, so its word passes for that of the phone.

**Fixed once the copies are known.** An edit is then synced only when every copy has it, and both sides name `renew`: see [the design](../a-stored-standing-for-copies.md).

**What is left cannot be fixed.** Take an image of the phone that is started, and acknowledges an edit. In one history the old phone is wiped, and the image is the phone from then on. In the other the image is deleted.
Up to the acknowledgement, the image and the laptop have the same bytes in both, and the same as with no image at all. To refuse it would be to call nothing synced, ever.
The laptop keeps the edit, and shows it as local-only again after one exchange with the original. The security page says so.

**Not built.** Noting the folder's file numbers or path. That misses an image, and would stop the word of every folder that was moved.

**Tests.** `TestOnlyWhatEveryKnownCopyHasIsSynced` and the scenario `running-copy-is-thrown-away` show the fix, and `TestAnEditThatOnlyACopyTookIsLocalOnlyOnceTheOriginalAnswers` the safe side.
A test that asked for the impossible, and was expected to fail, is gone. Filing this as a limit fixes nothing.

**Second reading.** A model that wrote none of this finds that it is a limit. The histories part only after the acknowledgement, and a refusal would call nothing synced. The edit stays on its author's disk.
