# Reading deposits that their writer has forgotten

A deposit may be the only copy of an edit once its author's disk is put back. A tester found two ways in which nobody read it: [after a renewal](bugs/renew-after-a-restore-loses-a-left-edit.md),
and [after the author's later statements](bugs/sync-passes-over-a-left-edit-of-a-restored-peer.md).

Only the last option was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Refuse to renew until the mailboxes are read | `--no-sync` must work offline, and would still lose the edit |
| Peers read a removed device's slots | Every thief could add held edits on every device |
| A restored device disowns its counters later | The peer's `sync` fails where it could fetch, and passes over the edit again after `forks ack` |
| Read such a deposit as a restored folder reads its own slot | Chosen |

A folder that takes new keys notes the old ones and their place. It cannot know that it was put back, so it does that at every renewal.
It reads there until it has finished with as many mailboxes as a `sync` needs and a peer has answered, or for seven days.

The old keys may be a thief's. So it takes only the deposits that each mailbox showed first, and nothing from them that changes members or standing. Their edits lie past the cut, and are held.
An edit whose parents only a peer has is read again when those have come. So is a head [whose pages lie elsewhere](bugs/a-left-backlog-is-lost-behind-six-mailboxes.md).
