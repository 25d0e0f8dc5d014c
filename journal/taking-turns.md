# What devices that only take turns still wait for

A model tester's load has real devices take 60 turns of one `sync` each, among renewals, removals, restores and outages. Its strict form wants every deposited value after one turn, and every purge erased within six rounds.
Of 20 seeds, 4 were clean before the fixes for [restored devices](bugs/H1-restored-device-is-not-refilled-in-turns.md). After them 2 were. A seed does not fix the devices' IDs, so runs differ.

| What it reports | Cause | Why it stays |
|---|---|---|
| a device has not erased | the week after another device has unpaired a peer | Without it a removed thief removes the others, and has history erased at once |
| a device lacks deposited values just after `renew` or `recover` | they are sealed to its old keys, until their author's next turn | Whoever has a copy of the old keys could forge such a deposit. `sync` does not exit 0 meanwhile |
| a restored device lacks an attachment for one more turn | only authors deposited chunks unasked | fixed |

Three reports were not traced to the end. In seed 5 a restored device has an empty attic, probably because its copy had no edit to erase. In seed 7 a renewed device waits for a key,
until the next commands that unlock. In seed 11 a device lacks one value for a turn, amid others' renewals, and exits 7.
