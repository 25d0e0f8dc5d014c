# After `renew`, a device showed an old password with no warning

State: fixed

**Found by** a model tester (stress): `new-keys-cannot-open-a-deposit`.

**How it showed.** The phone leaves a new password in a mailbox. The laptop runs `renew` or `recover --keep-others`, and syncs. `sync` exited 7, but `get` gave the old password in silence, and the new one came only if the phone synced again.

**Cause.** The deposit is sealed to the link key that the laptop had dropped. A phone that has not heard of the renewal goes on sealing to it, so a sync before renewing is no cure.

| Option | Verdict |
|---|---|
| Only warn on reads | The edit still never comes if the phone is lost. Taken as well, for what no key opens |
| Keep the old link seed | A thief of the new disk could sign statements and deposits as the old identity |
| Keep only the keys for receiving from each known peer | The least power, but it opens nothing from a peer that has new keys itself, or was paired meanwhile |
| **Keep the X25519 half of the link key** | Taken |

None but the last was built.

**Fix** (`internal/replica/earlierkeys.go`). The latest 16 such keys are stored under the present link key, so a keystore guards them and a backup does not have them. Each is erased once every peer has its identity's removal. They open deposits and bundles.

- *A thief with the old keys* can seal an envelope to them in any peer's name, since both ends derive the same key. So only what signatures and hashes prove is taken. What the sender wants is left out: "I lack nothing" could make an edit look synced.
  Such heads are read last and one by one, so that he cannot lend a removal the support of several peers. He can offer junk under a peer's genuine statement, which delays the edit while `sync` exits 7.
- *A thief of the new disk* can open recorded envelopes for the old identity. He already has the vault that they carried. That identity is removed, so no peer that has heard writes to it.
  After `renew --keep-old` it stays paired, and he could follow the vault past his own removal. So then no key is kept.

**Left, with a warning on reads.** After `--keep-old`, a recovery from a backup or a new pairing, the edit comes at its author's next turn. If the author has made a new content key meanwhile, the edit comes and its key takes one more turn: the author key is not kept.

**Tests.** `sync_earlier_test.go` and `internal/core/earlierkeys_test.go`. The tester's case failed before, and passes with either command.
