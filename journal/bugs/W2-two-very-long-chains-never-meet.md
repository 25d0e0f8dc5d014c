# Two paired strangers never meet if each has a very long chain

State: fixed

**Found by** a reading of the [fix for strangers](W2-strangers-never-meet.md), and then shown in the simulator.

**How it shows.** Two paired devices do not know each other, and each has more than 48 KiB of admissions that the other lacks: about 30 renewals each, all while apart, with no third device that either can reach.
Nothing crosses between them, by servers or by bundle. Each keeps its own edits.

**Cause.** A letter has room for the last 48 KiB of a chain. The rest goes in pages, whose removals hold the vault's addresses, so they go only to a device that has proved that it is paired. Neither can prove that first.

**Tried.** Bundles sent the pages unasked, which [gave a thief the address](S4-a-bundle-gives-a-stranger-the-address.md).

**Fix.** A device that cannot check credentials asks for [bare pages](../word-of-a-removal.md), whose removals have no addresses. Anyone may have those. As from any page, it stores only what counts.

**Test.** The scenario `strangers-with-two-very-long-chains`, which failed before.

**By bundle.** Bundles carry no requests, so one that follows a stranger's has all the bare pages, and its reader no longer stops at an envelope for others. They come late in the bundle, where a stranger on an earlier release, who would drop their removals, never gets.
`very-long-chains-meet-by-bundle` failed before. Each such bundle is longer by its writer's chain.

**Limit.** Both must have this release.
