# A device that was behind called every record local-only

State: fixed

**Found by** a model tester (the fixes to records). A regression: 49c67af took an author to hold its own edits.

**How it showed.** The phone read the laptop's statement, and the connection broke before the laptop's new edit came. `sync` exited 4, and all 6,000 records were marked local-only.

**Cause.** An edit is synced only by a peer's latest statement, and a tip that is not stored proves nothing.

**Fix.** While a peer's own tip has yet to come, it is taken to hold what this device had of its chain when it signed the statement that the peer echoes. A restored peer that had read that statement would say that it is restored or fetch what it lost.
This is not assumed of a peer that has been seen to go back, or whose chain has forked. The hidden parts of a large edit are not counted.

**Not chosen.** Taking any higher tip to extend the chain: a peer that was restored and then wrote more would vouch for edits that it has lost.

**Test.** `TestADeviceThatIsBehindHasNothingLocalOnly`.

**What is left.** Edits that came after the echoed statement stay local-only until the peer's tip comes, which errs on the safe side. The rule compares two times of this device's clock, and is no proof:
a peer that was restored, has not noticed, and has written past its lost edits is believed until its tip comes. `sync` exits 7 meanwhile.

**Cost.** Not measured.
