# A move cannot take along what its device has not heard

State: limit

**Found by** model testers, on the real programs.

**How it shows.** Two ways, both after a move to a new paper key.

1. The first device has a purge or a discard that a follower lacks. The follower brings those values, and they are held.
2. The first device has a thief's edit, and lacks his removal. His value is current in the new vault. Once the remover has followed, reads exit 7, until the owner accepts the value that it brought.

**What is fixed.** The first needed only a device that was away. A move [now waits](../refusing-crossings.md) until every device has confirmed such a command.
It still happens after `--no-sync`, which warns of it, and if a follower's disk has been put back since it confirmed.

**Why the rest is a limit.**

1. The owner's purge and a thief's leave the same bytes on both devices, and the follower may have the last copy. [Each rule that dropped it](../what-a-follower-brings.md) lost a password.
   The only other choice is to refuse `--no-sync`, which is what an owner runs when a device has been stolen and will never confirm.
2. A removal that has not arrived leaves the first device the same bytes as no removal. One can be signed just after every device has answered, so it could refuse only by refusing always.
   When the follower comes, "the laptop removed the stolen phone" and "the stolen laptop removed the phone" are the same bytes again. To apply its values would let a thief who follows replace any password.

**The safe side.** Nothing is dropped, nothing that a follower brings becomes current, and a read of a field with a held value exits 7. A move syncs first, and names each device that did not answer.

**Tests.** `TestPurgesThatCrossAMove`, `TestAFollowerBringsWhatAThiefPurgedWhomNobodyRemoved`, `TestAFollowerHoldsWhatAThiefTookBeforeTheMoverHeard`, and the transcript `unconfirmed`.

**Second reading.** A model that wrote none of this finds that it is a limit. In both cases only the owner can say which device is stolen, and the values are held or doubted until he does. The five scripts with an early move that were known to fail in 0.7.0 pass also when it does not wait.
