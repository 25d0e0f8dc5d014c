# A reading of version 2

**As it stands.** A model that had written none of version 2 read its proofs, formats and cryptography against the documents, as of 217930c. It found no way
to convict an honest mailbox, no reused nonce, and no hash or key with two meanings. It found five faults in how a hostile peer's input is read. Those are fixed.
[changed-tests.md](changed-tests.md#the-rest-of-version-2) has its verdicts on changed tests.

## Can an honest mailbox be convicted?

Every proof needs either a box that goes back within one incarnation, or an incarnation that returns after another has been shown. So we looked for those two.

| Suspect | Why it fails |
|---|---|
| a crash, a power cut, a restore of the store | Each start draws a new secret, so no incarnation outlives its process. Reads also wait for the box's lock, which a write holds until it is durable |
| a failed write that stays visible | The mailbox stops signing before it lets go of that lock |
| concurrent requests, a clock that steps back | Marks and time are read under the lock, and the time never falls. The one request without the lock, a fetch, signs nothing |
| expiry, quotas | They drop heads and parts, never a mark |
| a box that is deleted, discarded, absent, or drops idle slots | Each draws a new incarnation |
| a thief's choice of counters, nonces and `follows` | It cannot name a signature or an incarnation before the mailbox has shown it. A replayed nonce only commits to still older receipts |
| a peer's receipt that arrives between a request and its answer | The nonce does not commit to it, so it waits for the next read |
| a receipt from another server, or evidence with an honest address | Both signatures are checked under one key, and the address comes from the list |

Two of these had no test. The old property test never filled a box, and passed with the new incarnation for dropped slots taken out; `TestAThiefCannotFrameAFullBox`
does not. `TestAReceiptThatOvertakesAnAnswerConvictsNobody` is the other.

One thing does convict an operator who means no harm: resuming a snapshot of the mailbox's **memory** with its disk, or running two copies at once with one key.
Devices are then really shown a stale or split box, and no protocol could tell that from a lie.

## What was found

| Fault | Who could cause it | Measured | Fix |
|---|---|---|---|
| Each link of a spine copied and sorted all the tips so far | an unlocked device, against one that crosses a gap; a forged backup | 10,000 branches: 2.9 GB allocated and 4.5 s, growing with the square. Now 0.05 s | tips are found once |
| A spine could name one chunk 16,384 times | the same | 16,384 reads, now 1 | a repeat is refused |
| A page with one header of a later version skipped the check of its ID, and marked its **offerer** as later. That stops erasing and checkpoints until the honest offerer is removed | any source of the page's bytes: a peer, or a mailbox that has a deposit's key from a thief | `outdated` was raised | refused, unless the offerer has itself shown that version |
| Every chunk of a letter was unpacked as an edition | a locked device | 200 small chunks: 273 MB allocated | one for each letter |
| A stored list of editions that was empty | a forged backup | a panic | ignored |

The documents differed from the bytes in small ways, now corrected: what the link key signs, that a subscription is an act, and that three digests are over
CBOR arrays. A receipt's encoding in a proof was not written down at all.

## Decoders

| New in version 2 | Fuzzed by |
|---|---|
| server frames; a mailbox's index | `wire.FuzzDecode`, `mailbox.FuzzIndex` |
| links, short statements, receipts, proofs, letters with offers and ranges | the targets in `format` |
| tokens and pages; a welcome's introduction | `core.FuzzTokensAndPages`, `FuzzWelcome` |
| version 1's packs, summaries, letters and statements | the targets in `legacy` |
| editions; push bodies; whole pairing codes; copies; the settings file | `serverlist.FuzzEdition`, `webpush.FuzzDecrypt`, `pairing.FuzzWholeCode`, `records.FuzzBareBody`, `cli.FuzzSettingsFile` |
| KeePass files, keys and placeholders; entities and JSON imports | the targets in `kdbx` and `importer` |
| **had none:** spines, sealed ranges, subscriptions, packed editions, the attic, a wrapped link key, the second copy of the head, stored checkpoints, forwarded addresses, proxy settings, an app's JSON | `history.FuzzReadSpine`, `exchange.FuzzOpenRange`, `webpush.FuzzSubscription`, `replica.FuzzPackedEdition`, `FuzzAttic`, `FuzzGuardedIdentity`, `store.FuzzMark`, `core.FuzzBackupTables`, `server.FuzzHop`, `transport.FuzzProxySetting`, `mobile.FuzzChanges` |

Each of the last row ran for 4 to 30 s and found no fault in the product. `FuzzAttic` stalls without a small `-fuzzminimizetime`. Three readers still have no target: that of a whole
version-1 store (`takeOldHistory`), of partly fetched items, and of the push waits, which is one call to the JSON library.

## Left as it is

All of this is reasoned, and was not run.

- An imprint has 160 bits, so an author that spends 2^80 hashes can sign two headers with one revision hash, and fork without a proof. Forging another's takes 2^160.
- An envelope's version byte is not authenticated. A server that changes it gets the letter refused or ignored, which it could do by dropping it.
- A proof of a fork does not bind its vault. That is sound only while no identity is used in two vaults.
- A backup with its signature taken off is read as one of an earlier release, with a warning, even if version 2 made the vault.
- One damaged attic file stops `undo --paper` from reading the others.
- A transfer can be finished from another source, so bad bytes may be logged against the honest one. That costs a retry.
- CBOR's `null` stands for a whole element, so a letter can take about a hundred times its size in memory before it is refused.

Not read: the merge of version-1 history (`legacy/lineage.go`, `merge.go` and the replica's `old*.go` but for its mail), handing over, and the push client's HTTP.
