# A throwaway copy of a folder makes an edit count as synced

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** A copy of the phone exchanges bundles with the laptop. The laptop calls its edit synced, and the phone lacks it.

**Cause.** The copy has the keys of the phone, so its word passes for that of the phone.

**Not fixed.** Until the original speaks, the laptop has no sign that there are two.

**Test.** `TestAThrowawayCopyMakesNoEditSynced` is expected to fail. It first passes with the phone itself.
