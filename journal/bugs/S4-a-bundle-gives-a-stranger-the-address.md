# A bundle gave a removed device the vault's current address

State: fixed

**Found by** a reading, and then shown by a test.

**How it showed.** A removed thief takes new keys and has the owner import a bundle of his, which fails. The owner's next bundle is also sealed to that key.
If the owner's chain of admissions passed 48 KiB (about 30 renewals), the thief could read in it the secret of each address that the renewals had made, the current one too. It gave him no content key.

**Cause.** The [introduction for a bundle's unknown writer](H4-waits-with-no-end.md) used the chain pages that are made for peers. Those have whole removals, and a removal's body is the secret of the next address.

**Fix.** The introduction is one envelope, with the last 48 KiB of the admissions and no removal. If that is not the whole chain it is marked as a page, so that a peer which cannot check it reads on to its own pages.
The other callers of `chainPages` seal only to peers, or to a device whose admissions make it paired.

**Rejected.** Pages without the removals. Their reader would take every device of the chain for a peer, stolen ones too, however many there are.

**Tests.** `TestABundleShowsAStrangerNoAddress`: before, the thief read 40 addresses. The scenario `bundle-to-a-stranger-and-a-sleeper` guards what worked before.

**Cost.** Two strangers that [each have over 48 KiB](W2-two-very-long-chains-never-meet.md) that the other lacks no longer meet by bundle. One short chain is enough.
