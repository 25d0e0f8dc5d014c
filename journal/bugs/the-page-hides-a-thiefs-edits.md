# After a removal, the page said that nothing needed the owner

State: fixed

**Found by** an earlier study by a model, which used the page in Chromium.

**How it showed.** A stolen tablet changed one record and purged another. The page synced as it opened, so both applied before the tablet was removed, and Review was empty.

**Cause.** A removal holds only the edits that come after it, and the page showed only those.

**Fix.** The removal ends in a list of what that device changed lately, with a box to tick for each edit and the paper key for purges. Devices shows the list again. Review asks about each device that it paired, and no longer hides a notice because it names this device.

The first version brought purged records back only as they were before those 30 days of changes. A record that the owner had made on that device in that time was then left out, with no word. Such records are now offered too, as they stood.

**Test.** `TestAfterAThiefHasUsedThePhone`. Its first step also holds that "Was this you?" outlasts a `backup` run by a timer.
