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
// A device is overtaken when it meets a counter of its own that is above any that it has used. If that happens in a
// mailbox after it has raised its counter, it connects again and moves to another slot. It has four slot keys for that,
// called lanes, and picks one at random.
//
// If it is overtaken again, a copy of it is running. It then raises its counter four leases at a time, does not mark
// its statements as restored, and speaks again only while something is outstanding. For a while its letters say
// `copied`. Peers then address all its connections, ignore an empty answer, put off a statement that shows less while
// they lack what an earlier one showed, and go on calling it after each change. A pull is answered from the statement
// that came with it. A device that receives an envelope under its own key calls its peers, ever more rarely, and so
// learns whether that was a copy's.
//
// While no peer is here, the two copies exchange by themselves, up to 656 KiB in each letter. By mailbox, one such
// letter crosses at each wake. A letter has no way to continue a list of acts, so copies that differ by more acts than
// fit in one need a peer.
package rollback
