# Going on without part of a base

**Decision.** A base's header, snapshot and spine are stored twice, in different pages. If both copies of a chunk are lost, the base is stranded: the device is restored, shows what the snapshot still has, and copies that unless a peer brings the base back.
A lost piece of the snapshot is waited for while there is a peer.

## The problem

Once history is erased, all records rest on a few entries. One zeroed page refused the folder, or cost a sole device every record.

| Option | Verdict |
|---|---|
| Spares beside their chunks, as some blocks had | Not enough. In a small vault both lie in one page |
| Spares of chunks in the Meta table | Not built. Each start would read them, and rot in one would rebuild the store |
| Pad a spare to 16 KiB, which gives it pages of its own | Taken |
| Let the history answer "unknown" for a lost block | Not built. Each caller would have to take that for neither a fork nor an acknowledgement |
| Strand a base only if there is no peer | Built first. Beside an absent peer, reads failed if a removed device's edits lay in the lost block |
| Always strand it for a lost spine | Taken. It is a restored disk with a hand-over pending |

## Measured

Each page of a small folder that had erased a purge was zeroed in turn, with the real programs.

| Folder | Pages | Nothing lost | Lost only the local edit in that page | Needed `recover` or `held accept` | Lost more |
|---|---|---|---|---|---|
| Sole device | 27 | 25 | 1 | 1 | 0 |
| With a peer | 29 | 27 | 1 | 1 | 0 |
| Sole, damaged under 0.6.0 | 11 | 7 | 1 | 1 | 2 |
| With a peer, damaged under 0.6.0 | 13 | 9 | 1 | 0 | 3 |

The last column is [what had no spare yet](bugs/a-lost-sector-can-cost-a-sole-device-more.md). In one of the three, all could be read, but bundles did not carry it to the peer.

## Wrong guesses

- Spares of the chunks seemed enough. The sweep then lost every record to the page with the base's header.
- The copies were judged by the checkpoint's author, so a recovery held the whole vault. An agreed base is past judging.
- With no header, all loose chunks were taken for one snapshot. They can be of two, and then no save worked.
- A model tester found [plaintext written back](bugs/mending-from-a-spare-stored-plaintext.md), and [old values erased](bugs/a-snapshot-of-copies-erased-old-values.md).

## Cost

A base takes twice its room, and at least 16 KiB for each chunk. Backups leave the spares out. Each start reads the spines of its bases. Neither was timed.
