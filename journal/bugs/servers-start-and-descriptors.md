# A mailbox hung at its first write, ran out of files, or emptied a later store; a fetch leaked its socket

State: fixed

| Found by | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| a model tester (operator's tools): mailbox-hangs-at-first-write | it neither served nor exited, and ignored SIGTERM | the store's version was written after the opening had stopped watching for failure, and before supervision began | that write is a watched step of the start too | `TestANewStoreThatCannotWriteItsLogExits` |
| a model tester (libraries) | with `--ws-listen`, a crowd made it exit with "too many open files" | connections that had yet to upgrade had a second allowance, and the store took EMFILE for final | both share one allowance, and the store waits for descriptors as it does for space | `TestBothPortsShareTheOpenFiles`, `TestConnectionsThatWaitToUpgradeAreBounded`, `TestALackOfDescriptorsIsWaitedOut` |
| the same | a store in a later format of Pebble was set aside as damaged | Pebble's error for it is plain text | it is refused and kept; the test pins the text | `TestAStoreInALaterFormatOfPebbleIsRefusedAndKept` |
| the same | each fetch from a publisher that stalls in TLS left a socket | net/http does not end a handshake with its request | a handshake has a minute, and idle connections are closed after a fetch | `TestAStalledHandshakeIsClosed` |

The two tests of the allowance are of new functions, so they could not be run on the old code, and the crowd was not run again on the real programs.

**Cost.** With `--ws-listen` and a low limit on open files, an eighth fewer connections are admitted. The shipped unit still has 50,000.
