# What chains of keys and overrulings leave

State: fixed

**Found by** a model's reading of the fixes to chains of keys.

**How the last of five faults showed.** A folder was [paired again](S2-a-device-is-judged-by-part-of-its-chain.md) by a device that had not heard of its removal. The new identity stayed paired.

**Cause.** The admission named the folder's earlier identity, and no rule read that.

**Fix** (`membership/heirs.go`). A removal lists the admissions that it knows to have paired its target's folder again. Any other is suspended until `devices approve`, also if the folder was renewed in between.
A mark on the removal keeps those of earlier releases, which list none, from suspending anybody. A thief who comes with an empty folder is a new device, to which the owner has said yes.

**Wrong at first.** A removal that only reached a recovery's keys suspended a folder whose sponsor knew of it. The scenario `rejoin-after-a-missed-recovery` showed that.
A model tester then found three more on the real programs. A folder that was paired again twice escaped: the rule now follows each pairing back. A peer on 0.6.0 went on feeding a folder that the remover showed as suspended:
a removal now has no mark while a peer names that release. And a remover that the folder had removed in turn was told by nobody that it listens to: any device now answers a removed one whose deposit has a removal that it lacks.

**Tests.** The four `TestARemovalReachesAFolderThat...`, which failed before, and the scenarios `rejoin-before-word-of-removal` and `remover-hears-that-an-heir-has-removed-it`.

**Cost.** An owner who removes the earlier identity on a device that has yet to hear of the new one must approve that. Beside 0.6.0 the folder stays paired, as before. An app on 0.6.0 that names only its own version is not recognised, and goes on taking it for paired.

**Fixed since.** A folder that 49c67af had [paired again](L3-a-folder-paired-again-vouches-for-itself.md) still vouched for itself, so an edit on one disk could show as synced.
[No statement of that release counts now](../version-gate.md), and it cannot pair an upgraded folder. `TestAFolderThatRelease040PairedAgainIsNoWitness` replaces the expected failure.

Overruling a thief's new keys, or two thieves in the wrong order, left a victim removed. The owner now names the members for [the roll](../the-roll.md): `TestOverrulingNewKeysUndoesWhatTheEarlierOnesSigned` and `TestOneRollUndoesWhatTwoThievesHaveDone`.
