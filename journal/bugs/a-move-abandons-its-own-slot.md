# A move to a new paper key abandons the device's own slot

State: fixed

**Found by** two model testers, on the real programs.

**How it showed.** A laptop leaves a password for a peer that is off, and its disk is put back. The mailbox is away, and the peer answers. `paper-key replace` or `join --follow` exits 0, and the password is on no device, though the mailbox comes back.

**Cause.** A move asked only whether some removed keys' slots were unread, by a stored note. A disk that is put back whole has no such note. `retire` alone asked whether the latest round had read the device's own slots. A follower did not even refuse.

**Fix.** `Core.MayLeaveSlots` asks what `retire` asks. Both commands do up to three rounds of their own, within 15 s, and refuse if too few mailboxes have answered. A follower does that before it uses the code. `--no-sync` and `--leave-unread` are the owner's word that they are gone. [The design](../own-slots.md) has the options.

**What failed on the way.** The command syncs in one process and moves in another, so the library has to do the round itself.
A folder whose keystore was lost could then never follow, since it reaches no mailbox. It follows with a warning (`TestAFolderWithoutItsKeystoreWaitsForNoMailbox`).

**Tests.** `TestAMoveFirstReadsTheMoversOwnSlots` and `TestAFollowerFirstReadsItsOwnSlots` failed before. `TestAFollowerCanDoWithoutDeadMailboxes` holds the way out.

**Cost.** One more round for each move. With its mailboxes out of reach, or with `--network direct-only` in a vault that has some, a move needs the flag.
