// Package rollback keeps a device's statement counter, and notices when its disk has been put back or copied. No counter leaves
// the device before its lease is on disk, so a higher one under its key is proof. It is then restored until a peer has refilled it.
//
// docs/spec/sync.md has the rule.
//
// # The second copy of the head
//
// Each folder has a second copy of its own, by path. The device has one too, which only rises. That counts for a folder
// that has none yet, or if it shows more history than the folder's and than when it last counted. A device is also
// restored if that copy names its successor, or if its folder last held a device that the store does not know.
//
// # Running copies
//
// A device is overtaken when it meets a counter of its own that is above any that it has used. It leaps past that, and is
// restored. Before it writes to a mailbox, it fetches what the other folder has left in their slot, and passes that on.
//
// Once another folder has twice leapt past it, or has said that there are several, it is copied. That is stored. It ends with
// a renewal by either, or when the owner acknowledges the alarm. A copied device takes short leaps that do not make it restored,
// and speaks again only while something is outstanding. If the other writes over its deposit while it runs, it connects again
// and moves to another slot. It has four slot keys for that, called lanes, and picks one at random.
//
// Its letters then say which copy it is. Peers count as synced only what every copy has, and erase nothing. They also address
// all its connections, ignore an empty answer, put off a statement that shows less while they lack what an earlier one
// showed, and go on calling it after each change. A pull is answered from the statement that came with it. Until it is
// copied, a device that receives an envelope under its own key calls its peers, and so learns whether that was a copy's.
//
// While no peer is here, the two copies exchange by themselves, up to 656 KiB in each letter. By mailbox, one such
// letter crosses at each wake. A letter has no way to continue a list of acts, so copies that differ by more acts than
// fit in one need a peer.
package rollback
