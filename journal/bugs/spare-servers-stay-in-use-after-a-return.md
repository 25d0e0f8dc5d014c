# A device can go on using spare servers after the usual ones are back

State: open

**Found by** a model that read a changed test. `vault-moves-before-the-cap` had been given a `sync`, which hid it.

**How it shows.** A device keeps a further relay or mailbox in full use, where standby would do. That costs connections and bytes. Nothing was lost or late.

| In the simulator, on TCP | Seeds | Still so after |
|---|---|---|
| The usual servers return in a new month | 1 of 120 | 2 hours without an edit |
| Four devices return in a crowd | 6 of 20; by datagram none | 12 minutes |

**Cause.** A device goes as deep in the ranks as its peers' last statements say, and a peer says only once that it is back.
In the first case it said so on a spare relay that the reader had just left. The second was not traced to its end.

**Tried.** Sending that word by every path, if it would have gone by a spare one. The first case then passed in 120 seeds of 120, and the second was no better, so it was not kept.

**What may cure it.** Repeating the word until each peer that is online has echoed it.

**Test.** `lab/sim/known/spare-servers-stay-in-use.txt` is the second case, and is expected to fail.
