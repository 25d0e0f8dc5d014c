# After a second removal, `sync` exits 0 without a password in a mailbox that answered

State: fixed

**Found by** a model, with the real programs taking turns through six mailboxes, each turn behind a random firewall.

**How it showed.** A vault had had one removal or renewal, and the laptop signed another. The phone had not heard, and left a password in all six mailboxes. The laptop reached only one of them.
Its `sync` exited 0 with the old password. The phone could miss the laptop's edits in the same way.

**Cause.** The phone was at the first removal's place, which the laptop had left, so they could meet only at home. There the phone used three mailboxes in a `sync`, and one as a daemon.
Its slots in the others were from before it had moved, and the laptop took one of those for its word.

**Fix.** All six at home are on standby in a `sync` that a peer does not answer, and whenever the first there is failing. A peer that may be at an earlier removal's place counts as found at home only if the first mailbox there has answered.

**Cost.** Three more connections in such a `sync`, for a vault that has had a removal. If the first mailbox at home is dead just after a second removal or renewal, `sync` exits 7 until each silent peer has heard of that, or is `stale`.

**Not chosen.** Keeping the places of earlier removals in the map, which would end that price, and keep devices where removed ones can watch and jam. All six at home for every daemon with an absent peer: five more connections each.

**Test.** The three tests of `sync_between_test.go`. Each failed without its half of the fix.
