# H4. A newcomer signs its empty hand-over before it grants its keys

State: fixed

**Found by** the simulator: `--thieves` 41715, and later `--upgrades` 7114.

**How it showed.** `granted`: a newcomer that had joined without its sponsor signed a revision, and left another newcomer without a key that it had. No edit was lost.

**Cause.** Upkeep puts grants off while revisions are being fetched, but not the empty hand-over. An ordinary hand-over grants first. The empty one did not.
A device that was locked before the transfer ended would grant only at its next unlocking. The check is right.

**Fix.** `showJoined` grants first, too.

**Test.** `newcomer-grants-before-it-signs`, which was the known script `newcomer-signs-before-it-grants`. It fails 10 of 20 seeds without the fix, and none with it.

**Cost.** A grant may repeat one that the transfer was about to bring. Not measured. No format changed.
