# A thief's copy of the old keys undid the owner's recovery

State: fixed

**Found by** a model tester (the fixes to removals). No release had it.

**How it showed.** The owner ran `recover --keep-others`, since a thief had a copy of the folder. The thief then ran `renew`, and reached the NAS first. The owner's device was removed, and the thief stayed paired, with no alarm.

**Cause.** His renewal removes the old keys, and so passed for [a removal that has missed the recovery](S2-removal-misses-a-recovery.md).

**Fix.** A renewal's removal never reaches a recovery. Nor does one whose signer is admitted only through acts that the folder's own change of keys has cut off.

**Wrong guesses.** The first rule alone is too little: he can pair a machine, and remove the old keys from there. The second then failed as well, since the NAS judged the recovered device by its admission alone,
and never read the cut that came with it. Taking the paper key's cut with it was still too little, if the thief had keys from before an earlier renewal.
`introduce` now tries once more with all the cuts of replaced keys that the letter has.

**Tests.** The scenarios `copy-renews-after-a-recovery`, `copys-machine-removes-recovered-keys` and `copys-machine-removes-renewed-keys`.
A repeat of his postdated renewal did the same, and reaches no recovery either: `TestARepeatedRemovalDoesNotReachARecovery`.

**Cost.** One more walk over the admissions for each recovery that some removal has missed; not measured.
