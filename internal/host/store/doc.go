// Package store keeps a device's tables in one bbolt file, with a checksum on
// every value, and guards the folder against a second process.
//
// docs/spec/storage.md has the buckets, and the records of the tail.
//
// A value of 16 KiB or more lies in a bucket of its own, named by its key, under "v". The bucket "version" has the keys
// "version", which alone has no checksum, "generation" and "tally". It also has "scrub" from an erasing transaction
// until the file has been rewritten.
//
// The tail is folded into bbolt in a pause once it has 256 KiB, at 1 MiB, and on closing. If its generation is ahead of
// bbolt's, the two were copied at different moments, and the device raises `restored`. So it does if the tail ends
// before the sign in vault.db.
//
// Opening audits `vault.db` before anything is written or shown: the layout of every page, that each is used once or is
// free, every checksum, and the tally. That is the 64-bit sum, over all entries, of the first 8 bytes of the SHA-256 of
// table (1 byte), stored length (8), checksum and key. A chunk's checksum is left out of both, and is checked when the
// chunk is read. Each log entry must have the body that it names. Any fault is damage, except that a wrong list of free
// pages is made anew if the tally holds. Locking, rewriting the file and `backup` audit again, and `backup` then checks
// all that a recovery will. Folder.Salvage reads a file that fails.
//
// After each transaction in `vault.db`, its bbolt meta page is copied over the other one, so that damage to either
// undoes nothing. After a failed write or flush, both are written and flushed again before any free page is used,
// as they and the tail are by a process that follows an unclean end.
// Before and after each transaction, a device checks that `vault.db` and `lock` are the files that it opened, that
// `vault.db` has its own latest generation and transaction number, and that `vault.tail` ends with its own last record.
// If not, it stops.
package store
