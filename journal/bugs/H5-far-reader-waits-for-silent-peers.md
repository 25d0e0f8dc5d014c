# A far reader waits for each silent peer in turn

State: fixed

**Found by** a model tester (load and distance), on the real programs.

**How it shows.** Five busy devices are 600 ms from their servers, and three lose their network. Edits between the other two took up to 42 s.

**Cause.** An answer that took over 700 ms marked the link as narrow, and none was quick enough to undo that. Timeouts then stood still for 10 s, for each silent peer.

**Fix.** Late and quick are judged against the least round trip. After a timeout, a peer that went on speaking is asked first. See [measuring the link](../measuring-the-link.md).

**Test.** Scenario `far-reader-passes-silent-peers`, which failed 12 seeds of 20 before.
