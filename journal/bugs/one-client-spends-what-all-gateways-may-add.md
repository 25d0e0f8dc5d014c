# One client can spend what all gateways together may add to a mailbox

State: open

**Found by** a model's reading of [the gateways' design](../gateways.md).

**How it shows.** A gateway lets one address send 1 GiB a day, and a mailbox takes four addresses' allowances from all gateways together, which is 5 GiB by default. One client that uses five gateways or more spends that.
For up to a day, browsers that reach that mailbox by a gateway can leave no large deposit there. Their `sync` says so, and nothing is lost. Other devices are not affected.
By reading, and not tried: with tens of thousands of made-up vaults, the client could also spend the reserve that is kept for their small edits.

**Cause.** A gateway hides its clients' addresses, so the mailbox cannot tell one client at many gateways from many clients. Gateways do not talk to each other.

| Not built | Why |
|---|---|
| No joint limit | The same client could fill the store in an hour, for every device |
| Each gateway divides its daily limit by the number of gateways | With 300 that is 3.6 MB, so an ordinary attachment would stall |
| A share for each gateway, or for older boxes | The client uses every gateway, and can wait |
| A gateway names its client's group: a byte of a hash of the address and the mailbox's key. Each group has one address's allowance | This would remove the cause for all but 1 in 256 browsers. The group must come before a tunnel's TLS, and be sealed in the ticket, since anybody can tag a datagram. That changes three formats, and tells each mailbox a byte about an address |

**Tests.** `TestOneClientLeavesOtherGatewaysRoom` is expected to fail.
