# On very slow paths, agreement is sometimes late

State: open

**Found by** the simulator, in [long runs](../long-runs.md), and traced by a model tester.

**How it shows.** Devices agree some seconds after the limit, or in one seed after 114 s. It takes a link of 64 kbit/s with changes of membership, or servers that answer seconds late.

**Cause.** Several.

- A reader asks for ranges on a path that its source has closed to spare its link, and waits 13 s.
- Slow servers make the link seem narrow and stretch each wait, so a transfer stays away from a relay that is prompt again.
- After an outage, a new path that comes up does not hurry those that are down. A recovered device is up to 21 s late at its first address.
- One page of acts was fetched from two deposits, and one jam has no single cause. Each showed in one seed, which later changes have shifted; neither was worked on.

**Tried.** Moving to the answer's path gave 5 failures of 100 for 9, which may be chance. Bounding the size of a page changed nothing (11 of 600). Hurrying the paths that are down cured a short script but not its seed, and adds dials to an outage.

**Test.** `lab/sim/known/ranges-on-a-closed-path.txt` and `lab/sim/known/slow-liars-keep-a-transfer.txt`. The other causes have none: no script is known that takes them past 30 s in more than a rare seed.
