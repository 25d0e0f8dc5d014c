# A thief's edits were held again after the owner had discarded them

State: fixed

**Found by** a model, in the first trial of [the sweep](../every-device-sweeps.md).

**How it showed.** The owner removes a thief and discards his edits. The thief writes more. A device that returns later holds those, and so does every device at the next removal, so `get` exits 7 again.

**Cause.** Each device reads at its own time, and nothing recorded the owner's judgement of the writer.

**Fix** (`vault/servers/places_spurned.go`). A discard that takes a writer's last held value, after a finished sweep, signs a Settle act that names the writer. No sweep holds its edits after that.
The name changes if the writer is paired again and lost again. The act counts only while its signer's machine is paired, so a thief cannot silence a lost device for good. A sweep waits while a peer's revisions are arriving, since that act may be among them.

**Test.** The scenario `a-discard-holds-for-later-sweeps` fails without the fix.
