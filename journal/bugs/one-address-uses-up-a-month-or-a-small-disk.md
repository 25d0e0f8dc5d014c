# One address can use up a month's traffic, and could fill a small disk

State: open

**Found by** a model's reading of the manual, which gave both as limits.

**Causes.** At the default rate one address could use a cap of 200 GB in under four hours. Its allowance of disk was a sixteenth of `--max-disk`, even on a disk of less than that.

**Fixed: the disk.** The allowance of disk follows the disk, if that is smaller.
The manual's "two weeks" to fill a store were from before [an earlier fix](S5-one-address-denies-service.md).

**Tests.** `TestAnAddressGetsAPartOfTheDiskThatThereIs`. `TestOneAddressCannotUseUpAPublicServersMonth` is expected to fail.

**Tried for the month, and undone.** A site got a quarter of the cap at full speed, and then an eighth a month or 10 kB a second ([the code](../../lab/trials/rations-by-address.patch)).
A household's own server with no token was then slowed with three quarters of its cap unused, and nothing told the owner. A case in which devices use up a small cap no longer reached it.
That is a stall in plain use, traded for a guard that a flood gets round. A server cannot tell its owner's address from a greedy one.

**What no ration covers.**

- Packets that a server only drops are billed too. To leave them uncounted would break the cap's promise, so a flood of the cap's size still ends the month.
- Many addresses look like a crowd. So do many vaults at one address: [a megabyte beside 500 of them](../fair-shares.md#greedy-tenants) takes its equal share, 60 s. To prefer older vaults was not built, since a relay keeps nothing of a vault, and a flood can wait.
