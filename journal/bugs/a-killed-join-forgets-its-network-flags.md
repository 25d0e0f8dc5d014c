# A `join` that was killed forgot its network flags

State: fixed

**Found by** a model tester (the operator's tools), on the real programs.

**How it showed.** `join --servers-only --tcp-only` was killed while the vault arrived. The `sync` that completed it, and every later one, opened UDP sockets and announced the device by mDNS.

**Cause.** The flags were saved only after the library had returned. `init`, `recover` and the page did the same.

**Fix.** All four save the settings first, and fail if they cannot. A failure takes them back only if the folder has not got a new store.

**Test.** `settings_first.txt`.

**Cost.** A set-up that is killed before it has made a device leaves its settings in the folder.
