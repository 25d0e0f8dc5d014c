# A device remembered every box that it had swept

State: fixed

**Found by** seeds 388 and 1901 of [the check of left edits](../checking-left-edits.md), which failed `size`.

**How it showed.** After two editions and some removals, a device's state was 51 to 54 kB. It is written whole at each change.

**Cause.** It remembered 54 and 83 boxes, in 44 to 46 kB: receipts, and the dates of parts. Many were on the map only for a sweep that had read them. They stayed for its week.

**Fix.** Such a box is forgotten when the map is next drawn, unless it is open, has lost data, or is the device's last resort.

**Not taken.** To read ended sites at home only. That would lose what was never called left.

**Test.** The scenario `swept-boxes-are-forgotten`.
