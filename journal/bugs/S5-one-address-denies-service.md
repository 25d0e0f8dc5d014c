# One address could fill a mailbox, or use up a device's knocks

State: fixed

**Found by** models' readings of the servers and of direct links (K49). There was no case.

**A mailbox.** An address was charged for net growth, so it could renew all that it held for nothing and add a day's allowance every day. In the test it held 30 days'
allowance after 30 days, where the store has room for 16. Now what is replaced or dropped is paid back only in part, falling to nothing at a day old. All that is live
was written in the last seven days, so by reasoning an address holds nine days' allowance at most. Renewals are still never refused, only growth.
A refund that fell over all seven days was worked through first, and dropped: it allowed about 15 days' worth.
Test: `TestAnAddressThatRenewsItsDepositsCannotFillTheStore`, which failed before.

**A device.** Knocks, announcements and handshakes shared one limit, which one overheard knock, repeated, could use up. Each address now gets a quarter of its rate.
Test: `TestOneAddressCannotUseUpTheKnocks`, which drives the new limiter alone.

**Cost.** A device's daily writes use up to one head, at least 4 KiB, of its address's allowance, which is 1.25 GiB by default. After an address has overdrawn by renewing,
its neighbours behind the same NAT can add no attachments for up to seven days, though they still check in, and [have room for edits](../fair-shares.md). Nothing stored or sent changes.

## What is left, and why

- **Several addresses**, or forged ones on a local network, can still fill a mailbox, make others wait or use up the knocks, and a mailbox that restarts forgets its accounts.
  A server that admits anyone cannot tell them from a crowd. Vaults move to stand-ins, and a token keeps strangers out.
- **A letter of empty CBOR items** takes about 100 times its size while it is decoded. It needs the vault's keys, and the limits on letters and arrays bound it.
  A tighter rule could refuse an honest letter, and none was tried.
- **A seal can name 32,768 chunks.** It needs a member's key, and all but 256 of them take only the room that the disk offers to attachments.
