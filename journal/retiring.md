# Retiring a device

**Decision.** A device that leaves signs only a request, which names all that it holds. Another device signs the removal once it holds that too, and the leaver erases its folder on that signature alone.
`audit` counts it as lost until the owner says otherwise, device by device.

**Problem.** In a trial by a model of 0.7.0, selling a laptop listed 884 of 900 passwords as exposed, and 855 after the guide's own steps for a new machine. Those steps took a sync on each device in turn until the heads matched,
and nothing checked them before the owner wiped the disk. These figures were not measured again; the three-password case that showed the fault now passes.

## Who signs

| Option | Verdict |
|---|---|
| The leaver removes itself | Not built. A cut is what another device has seen. A thief would choose his own, and the leaver would have no proof that anybody has its edits |
| `devices remove --retired` on another device | Not built. It has no proof for the leaver either, and one flag would hide a theft |
| A request, answered when the owner confirms | Not built. It needs a walk to the other device and back before anything happens |
| **A request, answered by any unlocked device unasked** | Taken. To remove a device that asks for it gives nobody anything: the cut covers what applied already |

That answer must not pass for the owner's own removal. A device's own removals need no confirming and answer their own notices, so both rules now leave this one out.
A clone's first act looked like a renewal too, which `audit` does not count: a copy that had only answered its original's request would have hidden it unasked.

## The proof

A removed device gets a dismissal and no statement, so the removal itself has to be the proof.

| Option | Verdict |
|---|---|
| The leaver's last statement from the heir | Not built. It may be from before the last edit, and says nothing of keys |
| The request's place in the leaver's log | Not built. A restored disk gets its own request back from a peer, after edits that it does not cover |
| The leaver stops taking edits | Not built. Its peers would go on offering them |
| **The request lists the tips. What comes later needs a peer's statement** | Taken. The leaver's own word stops counting, so no edit rests on it meanwhile |

Saves are refused while the request stands, since one that crossed the removal would be stranded. `--cancel` ends that, and is how the last two devices get out of waiting for each other.
A wrong guess: we first expected the leaver to refuse whenever a plain removal had crossed the answer. In 1 of 30 seeds it heard only the answer, and nothing can tell it more. The edit is then held on the heir, and is not lost.
A second reader, a model, lets that stand as a price and not as a proof. A leaver that waited for every device would avoid it, but could not retire while one is away. The side that it takes loses no value.

A trial with real processes found one dead end. A NAS that ran the vault's only servers was removed while its `retire` was not waiting, and never heard: its heir leaves a removed device's servers at once.
To keep visiting those would add a state to every device, for a server that is about to go. So such a device is told to set others first.

## Purges

Erased history is each device's own. To refuse whenever the leaver can undo any purge is simplest, but would teach the owner to type `purge --now` without thought.
So the request lists the purges, and an heir signs only if it can undo each. The leaver refuses at once where no heir could: for a purge from before every other device, or one that it erased while locked and cannot name.
The price is that an heir which erased while locked does not sign either, although it probably has the values. Its notes do not tell that from having missed them.

A note of a purge was not enough: [the heir may never have fetched its attachments](bugs/retiring-erases-a-purged-attachment.md), and [what it has may have rotted](bugs/an-heir-signs-for-what-has-rotted.md).

The simulator has 11 scenarios of retiring, and checks each erasure against the other disks. With one guard taken out at a time, they caught a retiring heir, a leaver that skips its own check, and a removal that confirms itself.
The heir's check of its holdings went uncaught by itself, since a device that lacks something also has a doubt; without both, three scenarios failed. Nor did any need the check that the heir is paired, since a leaver does not listen to one that is not.

## Erasing

The vault's file is first renamed, and whoever locks the folder next deletes the rest. To delete the small files first would leave a store without its tail, which passes for a restored one.
Nothing is overwritten: that does nothing on flash, and would ruin a backup that is a hard link.

`retire` was killed at random moments of up to 0.3 s, in 24 retirements with a local-only edit and attachment each, half of them beside a daemon. It took 1 to 38 runs, and nothing was lost. Three folders kept an empty lock file.

## The confirmation

It is not an act, since a thief's second device could sign one. But then each device paired later would list every password, so an admission carries the sponsor's confirmations, as a welcome already vouches for removals.
A device recovered from a backup may have to be told again. A move to a new paper key keeps an unconfirmed one as lost for good.

# Renaming

A name was part of the identity, so only `renew --name` changed it. A rename is now an act, judged by cuts like a pairing.
A thief who swaps two names can have the owner remove his own NAS, so each rename has a notice, and no name of that device is taken until all are answered.
We first meant the notices to be that state. But their list is bounded, and a thief can flood it, so the answers are in the ledger of confirmed removals.
We also took a newcomer's welcome for an answer, [which it is not](bugs/a-new-device-trusts-swapped-names.md).
