# Two paired strangers never meet if each has a very long chain

State: open

**Found by** a reading of the [fix for strangers](W2-strangers-never-meet.md), and then shown in the simulator.

**How it shows.** Two paired devices do not know each other, and each has more than 48 KiB of admissions that the other lacks: about 30 renewals each, all while apart, with no third device that either can reach.
Nothing crosses between them, by servers or by bundle. Each keeps its own edits.

**Cause.** A letter has room for the last 48 KiB of a chain. The rest goes in pages, whose removals hold the vault's addresses, so they go only to a device that has proved that it is paired. Neither can prove that first.

**Tried.** Bundles sent the pages unasked, which [gave a thief the address](S4-a-bundle-gives-a-stranger-the-address.md). A fix must check a chain across several letters without storing it, and bound what made-up keys can make a device keep. That has not been tried.

**Way out.** Pair one folder again from the other device, and accept its edits, which arrive held.

**Test.** `lab/sim/known/strangers-with-two-very-long-chains.txt`.
