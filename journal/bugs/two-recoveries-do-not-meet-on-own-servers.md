# Two recoveries of one backup do not meet in a vault that has only own servers

State: open

**Found by** a model, during [the fix for a remover's sites](a-remover-reads-too-few-sites.md).

**How it shows.** A vault's only server is one that a device has offered. Its backup is recovered on one machine, which puts that device out, and with it the offer. The same backup is then recovered on a second machine. The two do not hear of each other.

**Cause,** by reading. An offer ends with its device's removal, so no server is in force for both.

**Suggested fix,** not tried. Have a recovery leave word of itself on the servers that it reads for the lost devices. Meanwhile, recover once and pair the other machines.

**Test.** None.
