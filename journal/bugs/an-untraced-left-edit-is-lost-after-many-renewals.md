# A left edit is lost after several restores with new keys and no sync

State: open

**Found by** the harness of [restores on real programs](../a-slot-is-left-only-when-all-is-kept.md), in one run of 88.

**How it shows.** Two devices are put back six times between them, and each time run `renew --no-sync`. One restore also forgets a change of servers, which the other device had followed.
The first device saves, and its `sync` says that the edit is left. It is put back to just after its last renewal, and renews again. In the end the two agree and exit 0, and neither shows nor holds the edit. Eight records of earlier keys are held, as they should be.

**Cause.** Not traced. The `sync` that left the edit also first heard of the other device's renewals, which moves the vault's address. A guess is that the slot then lay at an address which `PlacesOfAbandoned` does not give: that returns two at most.
A tester replayed that run's folders with a build that visits more places. The writer's slot did lie at an address that is not visited: one that it had chosen itself after two removals crossed, which ranks below a paired peer's removal.
Its head opened there, but its pages were not served, so visiting that place is not the whole fix. Of 44 scripts with forgotten removals and server lists, 40 ended with the edit applied or held. Two had it on the peer alone, and two had the doubt `no-key`.

**What to do.** After a restore, sync, and take no new keys.

**No test.** Four scripts with crossed renewals and one restore passed ten seeds each. None had the change of servers.
