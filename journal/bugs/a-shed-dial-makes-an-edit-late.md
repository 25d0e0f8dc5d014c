# A shed dial makes an edit late

State: open

**Found by** a model tester, beside [an idle server, which is fixed](an-idle-server-sheds-a-lone-dial.md). The rest was shown on a fake clock only.

**How it shows.** A daemon's UDP has just been blocked, and its only mailbox is behind, or nearly full and dialled by a crowd. News takes 39 s.

**Cause.** A price of [shedding dials](../shedding-dials.md). The device's wait of 11 to 22 s comes on top of the time that it took to notice.

**Not built.** Bounding the wait by the time since the server was last heard. An idle device asks every 26.3 s, so that leaves no wait, and each one in a crowd would dial again at once.
It sees the same in both cases: lost asks and a closed dial. Without shedding, a crowd's edits were later still.

**Test.** `TestAShedDialDoesNotStretchThePromise` in `internal/sync/courier`, expected to fail.
