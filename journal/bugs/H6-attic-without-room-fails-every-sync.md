# With no room for an attic file, every `sync` failed

State: fixed

**Found by** a model tester (following leads): `attic-without-room-fails-every-sync`.

**How it showed.** With 8 MiB free and 5 MB of records, one purge made every `sync` exit 1, and a new password never arrived.

**Cause.** An erasure is part of a transaction, and its attic file must be written first. That failed, the whole step was dropped, and each round tried the same erasure again.

**Fix.** A device reckons the file's size before it erases, and waits if that would leave less than 4 MiB free. It looks again at each start, and hourly.
`purge --now` needs no room for what it makes final.

**Not chosen.** The room that attachments get. That is zero on a phone which is full of them, so it would never erase even a small purge.

**Test.** `TestErasingWaitsForRoomInTheAttic`.

**Cost.** On such a disk purged values stay in the store until there is room, and `status` does not say so. Another program that fills the disk between the reckoning and the write still fails that one step.
