# Two recoveries of one backup do not meet in a vault that has only own servers

State: fixed

**Found by** a model, during [the fix for a remover's sites](a-remover-reads-too-few-sites.md).

**How it shows.** A vault's only server is one that a device has offered. Its backup is recovered on one machine, which puts that device out, and with it the offer. The same backup is then recovered on a second machine. The two do not hear of each other.

Seeds 897 and 1353 of [the check of left edits](../checking-left-edits.md) showed the harm: the second calls an edit left there, and the first one's `sync` succeeds without it.

**Cause.** An offer ends with its device's removal, so the first had no server once it had swept that one.

**Fix.** For the week of its sweep, a device with no server in force looks there at each `sync`. The two then meet, as they do on a list. A daemon does not stay connected, since the server may be a thief's.

**What it leaves.** That `sync` does not fail if the server is away, which it mostly is for good after such a recovery.

**Test.** The scenario `two-recoveries-meet-on-own-servers`, which failed in 4 seeds of 6.
