# Peers refused the seals of a large upgrade, and so all that followed

State: fixed

**Found by** a model tester (large vaults): `large-upgrade-is-refused-by-peers`.

**How it showed.** A version-1 store whose unerased history named over 32,768 chunks was upgraded, and no later edit of that device reached a peer.

**Cause.** `sealLoose` signs seals for any number of attachments, and `checkSealSize` bounded all the chunks of one signer's seals.

**Fix.** The reader changed, so seals that are already signed now arrive. The bound of 32,768 counts only packs and snapshots. Attachments count only
while they are missing: a signer's next seal waits while 131,072 are. So a locked thief must supply the chunks that he names, and an honest signer has no limit.

**Not chosen.** Leaving attachments out of the seal: a locked device cannot tell which are live, and would drop them. No bound at all: a locked thief could have every device look for four million chunks.

**Left.** A peer that has no room for 131,072 such chunks waits for the rest of the seals. A pack of over about 3.5 GiB, which is edits alone, does not fit its seal, and the upgrade fails with an error.

**That limit was 1 GiB.** 2,800 made-up edits of the largest size packed into 16,804 chunks, more than a seal names. A pack of over 512 MiB now has chunks of 256 KiB, which every reader takes, and the same edits make 4,201.
No whole upgrade of that size was run. `TestALargePackLeavesItsSealRoomForSnapshots` checks the arithmetic.

**Test.** `TestASealOfAnyNumberOfAttachmentsIsTaken`.

**Cost.** A locked thief in an upgraded vault can name up to about 180,000 chunks that never come, where it was 32,768.
