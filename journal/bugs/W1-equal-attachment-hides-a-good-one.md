# A lost copy of an attachment hid the good one

State: fixed

**Found by** a model tester (the clients): `lost-twin-hides-good-attachment`.

**How it showed.** Two devices attached one file under one name, and one was lost before it had sent the chunks. The file was whole on two devices, and `attachment get` and `export` failed on both.

**Cause.** Equal contents are no conflict, but each copy has its own key and chunks, and only the first was read.

**Fix.** A chunk that cannot be read is taken from any equal copy. Devices still wait for the lost copy's chunks; reading the file and attaching it again ends that.

**Test.** `TestEitherOfTwoEqualAttachmentsCanBeRead`.

**Cost.** None unless a chunk is missing.
