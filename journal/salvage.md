# Salvaging a damaged store

**Decision.** Opening a damaged store rebuilds it from the entries whose checksums hold, mends any with one wrong byte, and keeps the damaged files for 30 days. The device is then restored.
A revision that follows a lost one waits among the carried edits, where reads see it.

## The problem

The audit at opening refused the whole vault for one wrong bit, and `recover` with it. Edits that no peer had were lost, and so was all of a vault's only device.

## Reading the file

| Option | Verdict |
|---|---|
| Walk bbolt's tree, and skip what fails | Not built. A bad root or branch hides a whole table, and a wrong pointer leads to a stale page that looks sound |
| Try each bit until the audit passes | Not built. One page has 32,768, and an audit takes milliseconds |
| Look for leaves everywhere, and trust only checksums | Taken (`store/carve.go`). The list of free pages says which entries are present, their contents say of which table, and the tally whether all are there |

A CRC also locates one wrong byte (`store/mend.go`). That matters most for what exists once: the device's keys, a key grant, a snapshot, a local-only edit.
Wider damage imitates one byte about once in 4,000 times for a value of 4 kB. So revisions are checked by signature and hash, chunks by name, and the state by its head. Smaller notes have only to decode.
A chunk is mended when it is read, since no audit reads it. `Verify` reports it, and writes it anew.

## A gap in the history

| Option | Verdict |
|---|---|
| A read-only view, to export from | Not built. It hands nothing to a peer, and needs a command of its own |
| A stand-in for the lost revision | Not built. No peer could take what follows it, and a lost header leaves no link for a spine |
| Cut the history at the gap, and carry the rest | Taken. That is a restored disk with a hand-over pending, and both exist already |

Such **stranded** revisions go back as they are once a peer has filled the gap. If none can, they are written as copies when the device has caught up. A body whose header is lost comes back held, since nothing says that it applied.
A checkpoint that the device had checked becomes a base, and stands in for what is lost under it.

The alarm is a `restored` with words of its own, so clients need no new kind. It says whether nothing is missing, or how many changes are. Until those are back or the alarm is acknowledged, reads have the doubt `lost`.

## A lost act

The first version relied on peers to bring back any lost act. A model tester showed four ways in which a device without one cannot even ask.

| Option | Verdict |
|---|---|
| Load without the genesis or one's own admission, and fetch them | Not built. The genesis has the vault's address, and every part assumes a roster with this device in it |
| Keep acts in the log when history is erased | Not built. The log has no bodies, and what is erased is gone already |
| A file of acts beside the store | Not built. It would not change in the store's transaction |
| A spare of each act in the Meta table | Taken (`salvage/spares.go`). It also covers a sole device's key grants. Acts take twice their room |

## Measured

- 9,769 single wrong bytes, most of them in page structure, in two used folders: every export was exact. One also made a stray entry, which is now mended and tested.
- 20 flipped bits in a folder of each of four earlier releases, with the real programs: every password was right. The two releases with no tally say that changes may be lost.
- 30 copies of a busy daemon's folder by `cp`, `tar` and `rsync`: all opened. One lacked a confirmed save, and said so.
- `lab/powercut`, seeds 1 to 3 and 11 to 13: 60 cuts with no violation. Its first runs failed, since it did not know that an export which is short now exits 7.

## Wrong guesses

- The checksum covers key and value together, so a wrong length of the key is "mended" as well by changing that of the value. The carver refuses a split inside a word, and other keys have fixed lengths.
- A flip that raised the version looked like a later release's store. A current tally now shows that it is not, so a later version must keep its own under another key.

## What is left

See [the bug's file](bugs/one-bad-bit-refuses-the-vault.md).
