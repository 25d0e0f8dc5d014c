# What chains of keys and overrulings leave

State: open

**Found by** a reading of the fixes to chains of keys. Of five faults one is left, and is a [stated limit](../../docs/security.md#limits-that-no-design-removes). Its test, in `internal/vault/replica/known_chains_test.go`, is expected to fail. The real programs have not been tried.

| How it shows | The owner's way out | Why it is left |
|---|---|---|
| A folder is [paired again](S2-a-device-is-judged-by-part-of-its-chain.md) by a device that has not heard of its removal. The new identity stays paired, and is announced | Remove it too | The owner approved it at `invite`. Only the newcomer says what its folder was, so a thief would leave that out, as on a new machine |

**Tried.** No fix was built.

**Fixed since.** A folder that 49c67af had [paired again](L3-a-folder-paired-again-vouches-for-itself.md) still vouched for itself, so an edit on one disk could show as synced.
[No statement of that release counts now](../version-gate.md), and it cannot pair an upgraded folder. `TestAFolderThatRelease040PairedAgainIsNoWitness` replaces the expected failure.

Overruling a thief's new keys, or two thieves in the wrong order, left a victim removed. The owner now names the members for [the roll](../the-roll.md): `TestOverrulingNewKeysUndoesWhatTheEarlierOnesSigned` and `TestOneRollUndoesWhatTwoThievesHaveDone`.

**A stated price.** If a device runs `recover --keep-others`, and its sponsor is removed by one that had not seen it paired, its [earlier edits are held](S1-an-approval-leaves-edits-of-earlier-keys-held.md), with a warning, until `held accept`.
No removal's signer had them, so [no cut covers them](../exact-cuts.md). The paper key could approve the earlier keys at each recovery, but that would keep in every device that they had paired.
