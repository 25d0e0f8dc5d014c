# H3. The list of wanted chunks stops at 64

State: fixed

**Found by** model testers: core (`large-lost-attachment-blocks-later-ones`, `-is-awaited-for-ever`, `-starves-newcomer`), recovery (`attachment-never-comes-by-bundle`) and sizes (`small-attachments-crawl-on-a-small-disk`). K9.

**How it showed.** Beside a lost attachment of over 16 MiB, later ones stayed local-only, a newcomer never got the good ones, and `attachment rm` did not end the wait. A bundle never brought an erased edit's attachment. A small disk fetched seven files a second.

**Cause.** A letter asked for 64 chunks, and a chunk that it did not name was taken to be held. The turn through the rest lived in memory, as did a peer's wants. Each missing chunk was sized as 256 KiB, which sent every one through a search of all checkpoints.

**Fix** (`chunks/wants.go`). A letter whose list is cut also names all that it lacks by 8 bytes each, up to 2,048. Past that it has a stretch of them, picked by its counter and serial, and a hash of them all. Only a whole list, or an equal hash, shows that a peer lacks nothing.
A bundle that is written with no letter at hand carries all that the peer's statement leaves open, holes and snapshots too. Room is counted by the offered sizes.

**Designs not taken.** A stored cursor needs four round trips for each 64 MiB that is lost, and never shows that a peer has everything. A hash alone shows that, but does not say what to send. A bitmap needs a list that both have.

**A cursor after all.** A source is given up after four empty answers, so chance left chunks unasked. A device now asks a peer for one stretch after another, and only a whole round of empty answers is a failure.
Before that, `TestAPeerIsAskedForEveryMissingChunk` saw 4,096 of 12,288 named. It costs a request for each 2,048 that are missing.

**What remains.** With over 2,048 chunks missing, a deposit or bundle names a given one by chance, in one letter of 16 at worst for 32,768. Nothing is concluded then unless both lack the same. A device on 49c67af ignores the names, so what it gives is still rationed.

**Tests.** The scenarios `many-lost-chunks-hide-no-others` and `erased-attachment-by-bundle` (5 of 5 seeds fail without the fix), `replica/wants_test.go` and `replica/listed_test.go`. Their author never saw those two files fail. Each of their four tests has since been seen to, with its part of the fix taken out: no brief names, a cut list taken as whole, every chunk sized as the largest, wants cut to the room, and no earlier acts listed.

**Cost.** Letter key 41: 9 bytes for each missing chunk, 18 kB at most, only while 64 or more are missing or there is no room. While a peer has a gap in erased history, each bundle carries every attachment of the checkpoints.

## Changed tests

The simulator's `converge` excused every local-only edit on a device that lacked any chunk (E1). It now excuses one only beside an attachment that no survivor has, or holes and a peer that is gone.

A second reading, by a model that had not written it, found that the excuse for holes never ended, though its comment named a week. It now ends once the disk has lived through a week of holes and nothing new has come from that peer for a week, both by the simulator's own count (`lab/sim/hearing.go`).
