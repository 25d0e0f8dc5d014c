# A suspended autofill process can close the app's vault

State: fixed

**Found by** a model tester (apps): `suspended-reader-closes-app`.

**How it showed.** The system suspends an extension inside `OpenReader`. The app's `Open` or `Lock` waits 2 s and fails, and after such a `Lock` the next save closes the vault. A Reader is documented never to make the app wait.

**Cause.** The reader opened the file through bbolt, which takes a shared lock, and dropped that only after the tail had been read. The app needs the exclusive lock whenever it opens the file.

**Fix.** bbolt cannot open a file without locking it, and dropping the lock sooner only narrows the moment. So a `Snapshot` no longer uses bbolt. It takes the tables from the audit's own walk of the pages,
which it ran anyway, and remembers where each chunk lies. If a chunk's checksum fails there, it walks again. The code that turned the app's lock into a shared one is gone, with its three variants by system.

**Tests.** `TestASuspendedReaderDoesNotKeepTheAppOut`; and every test of a `Reader` beside an open vault, since the app now keeps its exclusive lock and any lock of the reader's would fail.

**Changed tests.** The known-bug test stopped the reader inside `Store.open`, which a reader no longer calls. It now stops it with its files open.

**Cost.** An extension built on 49c67af cannot read while an app built on this release has the vault open, so the two must be upgraded together. Speed not measured.
On Windows a reader that is suspended with the file open can still put off the rewriting of the file, as before.
