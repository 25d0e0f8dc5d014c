# A newcomer trusted the echo of a sponsor that was behind

State: fixed

**Found by** seed 22821 of [the check of left edits](../checking-left-edits.md). It was not tried on the real programs.

**How it showed.** B leaves a large backlog. A pairs a newcomer, and on a slow link gets only B's head. The newcomer's `sync` succeeds without B's edits.

**Cause.** A newcomer cannot open B's slot, and takes it to have nothing new if a peer has echoed its counter. An echo says that the statement has come, and not the edits.

**Fix.** While a device lacks a peer's edits, it passes that peer's statement on to any reader that has shown none. The newcomer is then behind B.

**Test.** The scenario `a-newcomer-hears-that-its-sponsor-is-behind`. **Cost:** one statement in such letters, until the newcomer has echoed it.
