# A renewed disk approved a thief's machine by itself

State: fixed

**Found by** a model tester (the fixes to removals). No release had it.

**How it showed.** The owner renews an image of a stolen laptop. A machine that the thief had paired just before, or afterwards while the NAS's clock was slow, was approved unasked. Its edits applied, and it read new passwords.

**Cause.** [The fix for forgotten pairings](W-renewal-of-an-unnoticed-restore-suspends-others.md) took whatever the old keys had signed before the renewal for the owner's.

**Fix.** That fix is undone, for server lists too.

**Test.** The scenario `old-keys-pair-before-a-renewal`.

**Cost.** The older bug is back.
