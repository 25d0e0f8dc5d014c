// Package peering is the exchange of statements, and all that follows from it: what this device says of itself, what it
// makes of its peers' word, and so which edits are synced, who is behind, and whether a history has forked or a disk gone back.
//
// [Contact] says how a device stands to its peers: who has something that it lacks, and who is silent.
// A peer may stay away for good, so every wait for one has an end.
//
// [Joining] says how far a newcomer has come: whom it heeds, what it still lacks, and when it has arrived. Its sponsor
// asks here too. Either may stay away for good, so every wait has an end.
//
// [Alarms] decides what the owner is told of acts, forks and outdated programs, and when such an alarm ends.
// What happened before a device joined is no news to it. Package findings keeps the list.
//
// [Rollback] keeps a device's statement counter, and notices when its disk has been put back or copied. No counter leaves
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
//
// # Statements and acknowledgements
//
// [Statements] drafts what a device says of itself, and keeps the latest that the replica has signed.
//
// [Listener] takes in peers' statements. Only a signed one with a higher counter counts. Each is compared with this
// device's history and counter, which is where a fork or a rollback shows.
//
// [Acks] says which edits are synced. One is only if a paired peer's latest signed statement proves that it holds the
// edit, with its attachments. In any doubt it is local-only.
package peering
