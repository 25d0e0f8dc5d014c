# Devices that take turns at a small quota do not agree, after many pairings

State: fixed

**Found by** the simulator, in 2 of 600 seeds of `--turns`. It was not tried on the real programs.

**How it shows.** Folders are paired again seven times or more, and mailboxes allow 48 kB. In seed 23000411 two devices still differ after twelve rounds of turns. In 23000402 they agree in turns, but one still lacks
part of a file 30 s after all are online, beside a link with 600 ms and 1% loss. No check of contents failed. Shrunk, each passes with the default quota.

**Cause.** An offer gives each page's numbers by the rows of its statement, and a retired author has no row. A reader took a page of such authors for one with nothing new.
Usually a later page shows that parents are missing, and all are then fetched. If the quota left room for no later page, the reader fetched nothing at every turn. Seeds 550 and 760 are the same.

**Fix.** A reader that lacks a retired author's revisions, and finds no page that is plainly new, fetches them all.

**What is left.** Seed 23000411 now gains at every turn, but [needs over twelve](H10-a-vault-of-many-quotas-takes-many-turns.md). Seed 23000402 passes, and was not traced.

**Test.** The scenario `many-pairings-over-a-small-quota` failed 2 seeds of 20, and now none. With [the fix for branches](H1-a-branch-larger-than-the-quota-stalls.md), 300 fresh seeds of `--turns` pass, also with `--rough`.
