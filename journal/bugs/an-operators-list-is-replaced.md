# `both` overwrote an operator's list, and `list` commands replaced a link

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A restart of `both` dropped added servers and the signature. `list sign` on a symbolic link exited 0, and left the published file as it was.

**Cause.** Each replaced whatever had that name.

**Fix.** `both` leaves a list that has more than one relay and one mailbox in it, and logs that. After a model tester's tries, it also leaves one that it cannot read or parse. A link is followed.

**Test.** `TestBothReplacesOnlyAListOfItsOwnAsItStarts` and `TestAListBehindALinkIsChangedWhereItLies`. Both failed before.

**Cost.** None.
