# A peer can show part of a very large edit

State: open

**Found by** a model tester (the clients): `peer-shows-half-a-folder-move`.

**How it shows.** A folder of 6,000 records is moved in one edit. A peer whose connection breaks part-way shows some records in each folder, until it has the rest. With 3,000 short paths the edit came whole.

**Cause.** An edit of over 384 KiB is several revisions (`save` in `internal/replica/write.go`), and a peer applies each as it comes.

**Tried.** Nothing yet.

**Test.** `TestAPeerShowsAllOfAFolderMoveOrNone`.
