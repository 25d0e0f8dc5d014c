# A suspended autofill process can close the app's vault

State: open

**Found by** a model tester (apps): `suspended-reader-closes-app`.

**How it shows.** The system suspends an extension inside `OpenReader`. The app's `Open` or `Lock` waits 2 s and fails, and after such a `Lock` the next save closes the vault. A Reader is documented never to make the app wait.

**Cause.** `lookOnce` in `internal/store/snapshot.go` opens the file through bbolt, which takes a shared lock, and drops that only after the tail has been read. The app needs the exclusive lock whenever it opens the file.

**Tried.** Nothing yet.

**Test.** `TestASuspendedReaderDoesNotKeepTheAppOut`.
