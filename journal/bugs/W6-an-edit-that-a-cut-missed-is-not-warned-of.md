# A synced edit that a cut has missed is neither held nor warned of

State: fixed

**Found by** a model that followed the guide on the real programs.

**How it showed.** The phone's last password was synced to a NAS by mailbox. The owner removed the phone on the laptop, which had not synced since. The command offered nothing, `held` was empty,
`get` gave the old password with no warning, and `status --check` exited 0, for as long as the NAS stayed off. Only `sync` said that the laptop was behind.

**Cause.** A holder leaves a deposit to the edit's author, and nobody reads a removed device's deposit. The warnings went by stored edits alone.

**Fix.** If a peer's statement names a revision that is not stored here and lies past a cut, reads warn and `status --check` fails, as for any history that is awaited. `devices remove` names each peer that is ahead.
The edit comes, as held, at that peer's next sync.

**Not chosen.** Fetching from the removed device's deposit what the peer's statement names by hash. It would bring the edit without that peer, but opens a way in for letters from removed devices.

**Beside it,** a device that accepted the last held edit went on counting it while locked, until its next unlock. Signing the settle dropped the records before they were counted. They are now counted first.

**Test.** `TestAPeersStatementWarnsOfAnEditThatACutHasMissed`, and the transcript `remove_misses_an_edit` for both. Each failed before.
