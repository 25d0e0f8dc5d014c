# Swapped names fooled `held`, `log` and `undo`

State: fixed

**Found by** a model tester.

**How it showed.** A thief swapped two names. `held discard --device tablet` then dropped the owner's edit, and `held accept --device phone` applied the thief's.

**Cause.** Those commands compared names themselves, and never reached the refusal that `devices remove` has.

**Fix.** `naming.Match` alone turns a name into IDs, for the library and the command. An ID comes first there, so a name that looks like one aims nothing.

**Cost.** None.

**Test.** The transcript `swapped_names`.
