# A device that knew of no peer took one mailbox of three for enough

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** `recover --keep-others` added a second device, which left an edit in two mailboxes of three. The first device reached only the third, and its `sync` did not say that it had read too few.

**Cause.** With no known peer, the verdict took any one mailbox. But the paper key can add a device at any time.

**Fix.** The special case is gone: such a device needs [the usual number](../what-sync-claims.md), and names the mailboxes that it could not read.

**Test.** `TestADeviceWithNoKnownPeerReadsAsManyMailboxes`.

**Cost.** A sole device's `sync` fails beside one dead mailbox of two, or two of three.
