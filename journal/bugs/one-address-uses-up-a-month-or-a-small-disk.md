# One address could use up a month's traffic, or a small disk

State: fixed

**Found by** a model's reading of the manual, which gave both as limits.

**Causes.** At the default rate one address could use a cap of 200 GB in under four hours. Its allowance of disk was a sixteenth of `--max-disk`, even on a disk of less than that.

**Fix.** On a server with a cap and no token, a site has a quarter of the cap at full speed, and then an eighth a month. The allowance of disk follows the disk, if that is smaller.
The manual's "two weeks" to fill a store were from before [an earlier fix](S5-one-address-takes-too-much.md).

**Tests.** `TestOneAddressCannotUseUpAPublicServersMonth`, `TestASiteIsHeldToItsRationAndOthersAreNot` and `TestAnAddressGetsAPartOfTheDiskThatThereIs`.

**Cost.** A household that uses over a quarter of its own server's cap is slowed, unless the server has a token.

**What it does not cover.**

- Packets that a server only drops are billed too. To leave them uncounted would break the cap's promise, so a flood of the cap's size still ends the month.
- A site always keeps 10 kB a second, so that no household's edits stall. That is 27 GB a month, and can use up a small cap. A restart forgets the rations.
- Many addresses look like a crowd. So do many vaults at one address: [a megabyte beside 500 of them](../fair-shares.md#greedy-tenants) takes its equal share, 60 s. To prefer older vaults was not built, since a relay keeps nothing of a vault, and a flood can wait.
