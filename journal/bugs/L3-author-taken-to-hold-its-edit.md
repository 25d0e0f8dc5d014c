# An edit was called synced because its author was a peer

State: fixed

Cases: `L3-recovered-edit-is-called-synced` (a model tester, recovery), `L3-rejoin-calls-edit-synced` (a model tester, apps),
`L3-renew-keep-old-shows-unsent-edit-as-synced` (a model tester, core), `L3-rolled-back-author-still-synced` (a model tester, load).

**How it showed.** After `renew --keep-old`, `recover --backup --keep-others`, pairing a folder again or a peer's rollback, a password on one disk was listed
as `synced`, and `sync` and `status --check` exited 0.

**Cause.** `LocalOnly` and the test behind a record's `sync` passed over every edit whose author was a paired peer. Each of those four steps leaves an
author paired whose store never had the edit, or no longer has it. The simulator asked only about a device's own edits, and took any peer that had ever held one.

**Fix.** Authorship counts for nothing. Every edit needs a peer's latest statement with a tip that leads to it by hashes. A reading found the same mistake in:

- the attachments of erased edits, which were checked only for this device's present identity (a model tester, the core under load, showed this one too);
- the acknowledgements kept from format 1, which skipped paired authors and outlived a peer's rollback. A record with a local-only edit of format 1 was also listed as synced;
- other devices' seals of format 1, which were never looked at, so that a removal or a recovery left all their edits synced (a model tester, the operator's tools, showed this and the one before). A seal that no peer vouches for now counts as one local-only edit;
- a peer's letter that asked for no chunk held here, which went on counting after such a chunk had come (the stricter simulator, `--copies --checkpoint 2 --seed 700046`);
- a peer that is still joining, whose statement counted although its store can be neither read nor recovered. A statement now counts only once it reaches the peer's own admission;
- `Reached`, on which `invite` ends: it compared numbers alone, and took a statement marked restored;
- erasing, which waited for a peer only for edits under this device's present keys (a model tester, the core under load, showed this too). It now also waits for those of the folder's earlier identities, and those that it handed over.

Deposits and pushes go by statements, and needed no change.

**What failed.** A statement often arrives before the edits that it names. Its tip is then unknown, so by hashes it covers none of that author's edits. The first fix let such a tip stand for
the chain that is here, if that had one branch, had come from a peer, and its author had never been seen to go back. The stricter simulator refuted that in 9 of 1,400 seeds:
a copy or a restored disk had overtaken the chain on another branch. It was taken out.

A wrong guess: that a renewed folder could read its own earlier deposit as the old identity's word. It cannot, since letters are sealed to their recipients.

**Tests.** The scenarios `synced-not-by-*.txt` and `erases-nothing-of-an-earlier-identity.txt`, `TestAnEditOfACopyStaysLocalOnlyWhenTheCopyIsRenewed` and `TestEditsOfRelease010AreLocalOnlyWhereNoPeerHoldsThem`.

**Changed tests.** The simulator's `synced` check (now `lab/sim/synced.go`) covers edits of any author, and counts a peer only as far as its latest statement reaches. That is stricter in both ways:
the old code fails it in at least 12 of the first 60 seeds. Three planted bugs' texts followed their lines.
The check never asked for an attachment that a checkpoint in use has ended. Others' edits can be held, so that now includes a held one which was purged, replaced or discarded (`--tangles --seed 907`).
A second reading, by a model that had not written it, found that this also covered the device's own edits, which the old check did not excuse. It now covers only other devices'.
It passes over another's edit that the device has only as a hole (`--traitor statements,checkpoints --seed 386`).

**Cost.** While a device knows of a peer's newer edits and has not fetched them, that author's earlier edits count as local-only unless a third device's statement covers them,
so `sync` may exit 4 where it gave 7. After a recovery from a backup, all edits are local-only until a peer is heard. `LocalOnly` looks at every stored edit, not only this device's (time not measured). No format changed.
