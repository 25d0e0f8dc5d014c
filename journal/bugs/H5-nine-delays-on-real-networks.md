# Nine ways in which an edit is late on a real network

State: open

**Found by** model testers, on the real programs in network namespaces. Each was run again at 2026b1b, once and on a busy machine, and the figures are of that run. None loses an edit or shows a wrong value.

| How it shows | Cause, as its finder traced it |
|---|---|
| With half of the list's servers gone, about one pairing code in twenty names only dead ones, and `join` fails. A new code works | `invite` picks the code's servers by a hash, before it has dialled any |
| After a purge in a vault of 3,000 logins, an attachment of 20 kB took 51 s at 128 kbit/s | A snapshot's pieces are fetched ahead of attachments, even where the records do not need them |
| At 600 ms from the servers, with three of five devices gone silent, an edit took up to 45 s | Distance is taken for a narrow link, so each pull from a silent peer waits long |
| At that distance, the second of two readers had 2 MB after 42 s | Readers take turns, and each window starts small |
| Where a mailbox's fsync takes 300 ms, 2 MB took 46 s to deposit | The disk's delay is taken for a queue on the link, and requests shrink |
| A server that is listed by a `.local` name is not reached, and `doctor` blames the DNS | Without cgo, Go looks names up only in `/etc/hosts` and the DNS |
| A peer with IPv6 privacy addresses is not reached from behind a firewall | It answers from another address than the one that was asked |
| Nor is a peer whose name has two addresses, if the first is dead | Only the first of each family is tried |
| If two name servers are silent, `sync` gives up after 10 of its 30 s | A first dial has 8 s, the lookup included |

**Tried.** No fix yet.

**Tests.** None in the project. Those runs need root and namespaces, and have not been ported.
