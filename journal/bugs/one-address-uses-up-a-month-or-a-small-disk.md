# One address can use up a month's traffic, and could fill a small disk

State: open

**Found by** a model's reading of the manual, which gave both as limits.

**Causes.** At the default rate one address could use a cap of 200 GB in under four hours. Its allowance of disk was a sixteenth of `--max-disk`, even on a disk of less than that.

**Fixed: the disk.** The allowance of disk follows the disk, if that is smaller.
The manual's "two weeks" to fill a store were from before [an earlier fix](S5-one-address-denies-service.md).

**Tried for the month, and undone.** On any server with no token, a site got a quarter of the cap at full speed, and then an eighth a month or 10 kB a second.
A household's own server was then slowed with three quarters of its cap unused, and nothing told the owner. A case in which devices use up a small cap no longer reached it. A server cannot tell its owner's address from a greedy one.

**Fixed: the month, on a published list.** The same ration, but only on a server that joins a pool or follows a published list. Such a one knows that it is there for strangers, and their devices have other servers. A household's guard is its token, which `daemon --serve` always has.
Counting the addresses that a server has seen would need no flag, but a household's phones have many. A public server that follows no list has no ration, and a restart renews each.

**Tests.** `TestAnAddressGetsAPartOfTheDiskThatThereIs`, `TestASiteIsHeldToItsRationAndOthersAreNot`, and `TestOneAddressCannotUseUpAPublicServersMonth`, which failed before. Its public server is now one on a list, and it also holds that a household's is not slowed.

**Open: a server with no token that follows no list.** That is any server on a list that is kept by hand, and the guide's own `both`, if given a cap. On the real programs, with a cap of 40 MB, one address that sent attachments had used 39.4 MB after five, and everybody was refused. With `--follow` it was held at 9.8 MB.
It does not count as [a limit](../limits.md), since a server that many sites use can tell that it is no household's. `TestOneAddressCannotUseUpTheMonthOfACrowd` is expected to fail.

**What no ration covers.**

- Packets that a server only drops are billed too. To leave them uncounted would break the cap's promise, so a flood of the cap's size still ends the month.
- Many addresses look like a crowd. So do many vaults at one address: [a megabyte beside 500 of them](../fair-shares.md#greedy-tenants) takes its equal share, 60 s. To prefer older vaults was not built, since a relay keeps nothing of a vault, and a flood can wait.
