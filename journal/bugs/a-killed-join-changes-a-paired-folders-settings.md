# A killed `join` changed the settings of a folder that was paired already

State: fixed

**Found by** a model tester, on the real programs. It came with [an earlier fix](a-killed-join-forgets-its-network-flags.md), and was in no release.

**How it showed.** A `tcp-only` device ran `join --tcp-only=false`, which was killed while it waited. It stayed the old device, with UDP on.

**Cause.** The flags were saved before the wait, and a kill takes nothing back.

**Fix.** A folder that has a vault saves them just before it gets its new keys: in `Setup.Admitted` for `join` and the page, and after the list of members is confirmed for `recover`.

**Not chosen.** Saving first only the flags that forbid something. `--no-servers` would then have stopped the old device's sync.

**Test.** `settings_first.txt`, which failed before.

**What is left.** The settings and the store are two files. A kill between their writes leaves the old keys with the new settings.
