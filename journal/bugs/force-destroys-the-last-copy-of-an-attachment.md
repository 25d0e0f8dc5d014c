# `backup --force` and the rotation destroyed the last copy of an attachment

State: fixed

**Found by** a model tester.

**How it showed.** An earlier version of an attachment rotted on a vault's only device, or was only on a lost device and in its backup. After any save, `backup --force` replaced the good file with exit 0, and the rotation deleted it on day 32.

**Cause.** The label counted missing chunks only while some chunk was awaited. A checkpoint ends that wait by itself once no peer has the chunk.

**Fix.** [One inventory](../one-inventory.md) lists every missing chunk. The device also reads its chunks before it compares itself with a file, so rot that it had not yet noticed counts.

**Cost.** While a chunk is lost, each file from before the loss is kept. `backup --force` and `export --force` read the attachments once more.

**Test.** `TestNoStepDestroysTheLastCopyOfAChunk`. With the old label, 10 of its 150 seeds fail.
