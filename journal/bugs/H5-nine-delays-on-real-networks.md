# Nine ways in which an edit is late on a real network

State: fixed

**Found by** model testers, on the real programs in network namespaces. Each was run again at 2026b1b, once and on a busy machine, and the figures are of that run. None loses an edit or shows a wrong value.

| How it shows | Cause, as its finder traced it |
|---|---|
| After a purge in a vault of 3,000 logins, an attachment of 20 kB took 51 s at 128 kbit/s | A snapshot's pieces are fetched ahead of attachments, even where the records do not need them |
| At 600 ms from the servers, with three of five devices gone silent, an edit took up to 45 s | Distance is taken for a narrow link, so each pull from a silent peer waits long |
| At that distance, the second of two readers had 2 MB after 42 s | Readers take turns, and each window starts small |
| Where a mailbox's fsync takes 300 ms, 2 MB took 46 s to deposit | The disk's delay is taken for a queue on the link, and requests shrink |

The other five have files of their own: [dead servers in a code](H4-a-code-names-only-dead-servers.md), [`.local` names](H5-local-name-does-not-resolve.md), [another source address](H5-peer-answers-from-another-address.md), [a name with two addresses](H5-peer-name-with-two-addresses.md) and [slow name servers](H5-sync-gives-up-before-the-third-name-server.md).

**Fix.** Those four went with [measuring the link](../measuring-the-link.md). Their files name the tests: [the snapshot](H5-attachment-waits-behind-a-snapshot.md), [silent peers](H5-far-reader-waits-for-silent-peers.md), [turns](H5-far-readers-wait-their-turn.md) and [the slow disk](H5-slow-mailbox-disk-shrinks-uploads.md).
