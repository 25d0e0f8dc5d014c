# `status --check` passed while a removal was on one disk alone

State: fixed

**Found by** a model, as a lead. It repeated on the real commands.

**How it showed.** `devices remove --yes` held back its sync, or had `--no-sync`, or reached nobody. It warned once and exited 0. `status` listed the removal as pending, but `status --check` exited 0 while every other device still trusted the target.

**Cause.** The check counted only edits as local-only.

**Fix.** It exits 4 while there is a paired peer, and none is known to have some removal. A folder's own replaced keys do not count. The exit code of `sync` is unchanged.

**Test.** `unsent_removal_fails_the_check.txt`, which failed before.
