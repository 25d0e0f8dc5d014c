# Bundles did not mend a rotted snapshot

State: fixed

**Found by** a model tester.

**How it showed.** After four bundles each way no record could be read, though the doubt names `bundle read`.

**Cause.** Only a letter asks for a rotted chunk, and letters are not stored. The process that wrote the answer had not read the request.

**Fix.** A device stores that a peer has asked for part of a checkpoint which it uses. Its bundles then have that checkpoint's chunks, until a letter no longer asks.

**Test.** `TestBundlesMendARottedSnapshot`, which failed before.

**Cost.** Such a bundle has the whole snapshot.
