# A running copy takes its folder's lease, and the folder never notices

State: fixed

**Found by** the scenario `copies-acknowledge-for-one-without-relays` with datagrams, in 6 seeds of 10. No release had it.

**How it showed.** A folder that reached no relay did not get a peer's edit, which its copy had acknowledged.

**Cause.** A copied disk has the same tickets, so a server takes both for one device. The copy's request moved the lease, and its call went to nobody. At its next ask the folder
got the lease back, with the version that it had already seen, and so had no reason to read or greet.

**Fix.** A lease that moves to another address raises both of its versions. A device behind a NAT that has forgotten it pays one read and one call for that.

**Test.** `TestAFolderWhoseCopyTookItsLeaseFindsAGap`, and that scenario in `TestScenariosWithDatagrams`.
