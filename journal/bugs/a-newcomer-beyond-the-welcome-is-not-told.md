# After some 60 renewals, a newcomer is not told that it is suspended

State: open

**Found by** a model, as what [an earlier fix](H4-newcomer-cannot-check-a-distant-dismissal.md) left.

**How it shows.** A removed device pairs another, which renews some 60 times, pairs a third, and vanishes. The third stays joining. It saves nothing, and its reads are in doubt.

**Cause.** A welcome has room for 96 KiB of admissions. With only the last 60 and a stranger's removal, the newcomer has the same bytes whether or not that stranger is further back in its chain.

**Tests.** The scenario `dismissal-beyond-the-welcome` holds the safe side. `known/dismissal-beyond-the-welcome-is-believed` is expected to fail.

**Second reading.** This was filed as a limit. A model that wrote none of it finds that it is not: the bytes are the same only because a welcome is cut short, and the chain could come in pages while the two pair.

## An attempt, which found a second cause

The welcome was given 768 KiB. The script still failed, and on the unchanged code it failed from 33 renewals on, though it passed at 28.
A letter has room for about 30 admissions. The device that knows of the removal then asks for the chain in pages. Nothing in the first page counted, since all of it descended from the removed device, and so it gave no answer.

**Fixed:** such a page is now answered with the removals that concern it. The scenario `dismissal-beyond-a-letter` has 33 renewals, and failed before. With 55 it passes too.

With that and the larger welcome, the script passed at 70 and at 140 renewals, one seed each. **The larger welcome was not kept.** A message holds 1 MiB, so it would only move the bound to a few hundred renewals, which a thief can make as easily, and it was not tried with earlier releases.
To end the bug, pairing needs pages. That is a new message.
