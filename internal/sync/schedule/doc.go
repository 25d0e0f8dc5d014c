// Package schedule decides when a device speaks, fetches, deposits and dials. With the packages below it, it holds every timer, and
// does no I/O: a driver feeds it messages, calls Flush, makes the returned writes durable, and only then sends.
//
// Inputs only merge data and note what is owed. Flush decides what to send, so a burst of inputs costs one
// statement and one write.
//
// Relays are for peers that are here, and mailboxes for peers that are not. One device answers for each
// edit: its author, or after a while another that holds it.
//
// docs/spec/sync.md has the exchanges in outline, and package tuning the waits.
//
// # Greetings and edits
//
// A peer is here from when it speaks on a live path, and away once it leaves something unanswered. A live path is a
// relay, a direct link, or a mailbox's channel where no relay does the job.
//
// Of the peers that hear a greeting, the author of the newest revision encloses what the greeter lacks, or if it is
// away, the first by ID. Greetings that come together get one broadcast. An author also pushes on a path to any peer
// that has not been heard on the usual ones, and on every relay while no peer is here. While a peer that spoke in the
// last 15 s has 32 KiB unacknowledged, it pushes only its statement. If nobody acknowledges, it repeats the edit
// through the mailboxes' channels.
//
// A device that hears another call for the same peer on a path stays quiet there, if the caller holds all that it does.
// A call is answered by one path after another, until an answer is echoed.
//
// # Deposits
//
// Reading never writes. A device writes its slot in these cases:
//
//   - A peer that is away, or makes no progress, lacks this device's revisions.
//   - Such a peer has lacked another's revisions for a while, or the device is about to sleep. It reads its mailboxes
//     first, and skips those in which it has seen a complete deposit.
//   - A peer that is away waits for its acknowledgement, or for a change that it would have announced.
//   - It has deposited revisions, and so has receipts from the other mailboxes to pass on.
//   - A round begins, and its slot is missing or old.
//   - A deposit has let its reader down, or a peer has been restored.
//   - The slot shows less than the device holds, and it goes offline or syncs with a silent peer.
//
// # Outages and crowds
//
// Packages muster and ramp order a return. A save, a sync, going offline or a change of members ends a muster at once.
// So does an answer from a peer that was never away, unless others muster too.
//
// A device is in a crowd if something has come late within 10 s and the wait for an answer is over 500 ms. Edits then
// go before all else. It musters on waking unless it has local-only edits, and a save does not end a muster that has
// company. Greetings and answers carry up to 64 KiB of revisions, unless a link may be narrow. The second relay is
// dialled only if the first does not bring every peer.
//
// # Slow links
//
// All paths share a device's one link, so asking again elsewhere only lengthens its queue. Package gauge says when the
// link is narrow or full.
//
//   - While its link is full, a device's timeouts stand still. Its letters say `full`, and its peers then wait longer
//     too.
//   - Removals whose signer the reader knows ride in every greeting, pull and answer to one, up to 1 KiB. Other acts
//     are not sent again and again: the reader pulls them.
//   - On a narrow link, mailboxes are asked one at a time. They get a fifth of the link while a peer that differs is
//     here, and less while this device is behind that peer.
//   - A device that is behind, and whose narrow link is filled by its peers' small packets, closes all but the paths
//     that it needs to catch up.
//
// # Transfers
//
//   - A device has one bulk transfer in each direction. Chunks wait while pages move, but after 10 s only for more than
//     512 KiB of them. A snapshot of history that the reader holds anyway goes after the attachments, and is deposited
//     like them.
//   - A transfer fails only for lack of progress. Now and then the device tries another source, and it keeps the
//     quicker. If one stalls or drips, the device greets its peer by every path at once. The peer answers the first
//     copy, which shows the quickest path.
//   - A transfer that has failed and gets nothing probes each open path in turn. If none delivers, the device and its
//     peers use every inner rank.
//   - What has arrived of an item is kept, also on disk, and any source of the same item can finish it. Nothing of it
//     is used until it is whole and checked. An upload goes on from what the mailbox says it has.
//   - A reader says `brief` until it meets a queue, and is served at once. Of the others, an author serves one and
//     answers `busy` to the rest, who then get the items from that one. A reader that reports twice the rate takes
//     over. If their rates add up to half as much again as one gets alone, the author's link is not the limit, and it
//     serves them all. Nor does a reader wait that says `idle`, because a refusal reached it too promptly for the
//     author's link to have a queue.
//   - A few revisions go to every mailbox at once, and a backlog to one after another. Attachments go to one mailbox at
//     a time, until they are acknowledged. One that is a stand-in, or at an earlier place, does not put off the others.
//     The next follows a quick upload within seconds. After a slower one the device waits nine times as long as it
//     took, or until its next round.
//
// # Strangers
//
// A device answers credentials, or reads a stranger's answer, only once its mailboxes have shown their slots and
// replies, or after tuning.HearFor. Meanwhile a sync counts a head that it cannot open as changes that the device
// lacks, for up to a week. At home such heads do not count after a recovery that removed the others.
package schedule
