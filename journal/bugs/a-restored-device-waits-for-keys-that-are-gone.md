# A restored device waits for the earlier keys of a folder that was paired again

State: fixed

**Found by** the simulator: `--midway` 7100085, and default seed 910022, where the other device's edits stayed local-only for it.

**How it showed.** A device pairs a peer's folder again, leaves an edit and is put back. If its slot names that edit and no longer gives it, the device stays `restored` after the peer has answered, until the owner removes the peer's earlier identity.

**Cause.** A device that knows of an edit which it lacks waits for every peer that may have its past. The folder's earlier keys counted as one, and never answer.

**Fix** (`CatchUp` in `replica/identity.go`). A folder's answer counts for the keys that its admission names, and those that theirs name. A first draft took only the former, and the seed still failed: the folder had been paired again twice. If the edit has still not come, the device goes on saying so.

**Tests.** The scenarios `restored-after-a-peer-rejoins`, which was an expected failure, and `restored-with-an-expired-edit-beside-a-folder-paired-again`. Both failed about half of their seeds before.
