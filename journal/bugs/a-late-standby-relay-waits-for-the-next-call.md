# A device that comes late to a standby relay waits for the next routine call

State: fixed

**Found by** a tester, on the real programs in network namespaces.

**How it showed.** Three daemons came back from an outage. At once every server but one further relay stopped delivering, and one device saved an edit.
It took up to 51 s to reach the others. Nothing was lost. No run without the outage took over 13 s.

**Cause.** After an outage, standby is put off for 20 s or more. A device that then opened a standby relay called only the peers that had not answered in this round, and all had.
So the two met at the author's next routine call, up to 26 s later. Besides, a silent mailbox that was dropped, and took the next connection at once, counted as the end of an outage. That closed standby again.

**Fix.** Whichever device comes last to a further relay speaks there. It calls the peers that it has lost since a recent change; after a total outage it otherwise sends a call that names nobody.
A peer that has something for it calls it back there. That costs one token for each such relay. A server that is back within five seconds of being dropped ends no outage.

Letting such a call only bring the next routine call forward was tried. It left 17 seeds of 100 late, since calls on other paths put that off.
Answering with a greeting, and not a call, left 13 of 600: it waited behind one that had just gone by a dead path.

**Test.** The scenarios `author-comes-late-to-a-standby-relay` and `reader-comes-late-to-a-standby-relay` failed on 11 and 191 seeds of 300. Now they pass 600, with datagrams and without.
