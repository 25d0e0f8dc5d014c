# A nearly full mailbox stops taking small edits at about 36 kB

State: open

**Found by** a model tester, on the real programs of 0.8.0. Not run again since.

**How it shows.** Two devices use one server, whose disk of 128 MiB has 14 MiB free. One is off. The other, with `servers-only`, saves one login and syncs, up to 60 times.
With values of 1,000 bytes every fourth edit is not left, and none after the 36th. With 20 bytes none is left after the 116th. With room on the disk all are.
The manual promises edits of up to 4 KiB, and 128 KiB of them for each vault.

**Cause,** a guess. The device regroups its pages into one of over 4 KiB, which `bringsOnly` (`mailbox/reserve.go`) takes for bulk. [The fix for a mailbox short of room](a-mailbox-short-of-room-loses-a-left-edit.md) keeps the earlier pages, and may have changed these numbers.

**Suggested fix,** not tried. When a regrouped page is refused, send the new edits in a small page of their own.

**Test.** None.
