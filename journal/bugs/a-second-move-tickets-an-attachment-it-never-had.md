# A second move lost an attachment that it had only by name

State: fixed

**Found by** a model tester, on the real programs. Release 0.6.0 had it too.

**How it showed.** A follower brings an attachment, and is lost before its chunks have left. The first device moves again. A device of the first vault then follows, brings nothing, and gives up the last copy.

**Cause.** The second move passed on the first one's ticket, but not the write, whose missing chunks had [overruled that ticket](L14-a-second-follow-leaves-an-attachment-behind.md).

**Fix.** A second move notes the chunks that it leaves behind. A follower brings an attachment with such a chunk, unless the new vault stores that by now.

**Cost.** If it is then purged, a further follower brings it again, as held.

**Test.** `TestAnAttachmentThatASecondMoveLeftBehindComesFromTheFirstVault`, which failed before.
