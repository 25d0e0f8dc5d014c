# New keys beside nearly full mailboxes put left edits out of reach

State: fixed

**Found by** a model tester, on the real programs of 0.8.0.

**How it showed.** A laptop left a password for two others, and its three mailboxes then became nearly full. It ran `renew`, and saved another. After three turns the NAS had neither password. Both sides warned.

**Cause.** The renewal travels in the head, so the reader stopped reading the old slot as a peer's. The new slot's pages were turned away, since some were over 4 KiB.

**Fix.** [Small pages](a-nearly-full-mailbox-stops-taking-small-edits.md) brought the first password, and not the second: the grant of the new key is over 4 KiB by itself. Such an act now goes in the head, which may still grow, and its page only mentions it. Readers have understood mentions from live paths, so no format changes.

| Not chosen | Why, by reasoning |
|---|---|
| Let the reserve take parts of 16 KiB | It needs every server upgraded, and imports would use up the room that heads need |

**What stays.** A later head may lack that act, so `sync` calls nothing left until the readers have it. The edits arrive all the same. A head carries 32 KiB of acts, which by the size of a grant is enough for about 15 devices.

**Tests.** `TestNewKeysPassANearlyFullMailbox`, and the tester's script.
