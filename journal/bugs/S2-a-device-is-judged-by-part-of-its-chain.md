# A device that had changed its keys was judged by part of its chain

State: fixed

**Found by** a model tester (the fixes to removals): `twice-recovered-thief-reads-new-passwords`, `twice-rekeyed-thief-removes-his-remover` and `renewed-removers-crossing-removal-is-ignored`. 49c67af has all three.

**How it showed.**

- A laptop ran `recover --keep-others` twice without a sync, was stolen, and was removed. Every device took the thief for paired. He read new passwords, and could remove the owner's phone.
- The owner ran `renew` and removed a stolen phone. The thief removed the laptop's earlier keys and reached the NAS first. There was no alarm, and the paper key did not bring the laptop back.
- `devices remove --paper` on a thief who had changed keys before his removal left his victim removed. The tester had this as a lead, and a test confirmed it.

**Cause.** One mistake in four places. A chain of admissions ended at the paper key, so letters left out the identities in between. A recovery of an unknown device was paired. Only a sender that the paper key had admitted could contest.
And an overruling looked only for removals that named its target. [Earlier](S2-removal-misses-a-recovery.md) [fixes](S2-a-carried-removal-silences-the-owner.md) had each mended one step of one kind.

**Fix.**

- A chain leads through every earlier identity of a folder, wherever it is sent or stored.
- A recovery does not count until its folder's whole past is stored. That is a rule of the roster, so a thief gains nothing by leaving an admission out of a letter or a chain page.
- A removal from a removed folder is contested under whichever keys it was signed, and set aside with the admissions that lead to those. The paper key stores them if it sides with that folder.
- An overruling adopts a removal that reaches its target through earlier keys. After one, the warning about devices that stay paired advises `--paper` too.

**A wrong first step.** With whole chains, `copys-machine-removes-renewed-keys` failed: it had passed only because part of the owner's chain was missing. The cuts that end the keys in a chain are now stored with it.

**Not chosen.** Storing a removed folder's renewals as acts, as was done for one recovery. A thief could then use up the vault's 3,500 identities.
Nor does an overruling of new keys void what earlier ones signed: `--keep-old` may have left those with the owner. He overrules them by their own ID.

A folder that is paired again starts a new chain, since the owner has approved it at `invite`. If that was done where a removal of its earlier identity had not arrived, the new device stays paired, and is announced.

**Tests.** Each of these runs 13 chains of up to three renewals and recoveries, and failed before: `TestARemovalReachesAFolderThroughAnyChainOfNewKeys`, `TestAThiefGainsNothingByLeavingOutAnAdmission`,
`TestThePaperKeyBringsBackARemoverWithNewKeys` and `TestThePaperKeyOverrulesAThiefUnderHisNewKeys`. `TestARemovedFolderHasOneShareOfWhatIsSetAside` guards the room, and the scenario `long-chain-of-recoveries` the paging.

**Cost.** A first letter from a recovered device carries its earlier admissions too; not measured. A removal after more than 32 unheard renewals raises the alarm and is not set aside. No format has changed.
