# A wake waited for six dials to fail

State: fixed

**Found by** [a survey of bad days](../bad-days.md).

**How it showed.** A device woke after its first six mailboxes had been unplugged, and its list still had them. It had the edit after 9 to 10 s. Without UDP, each dead gateway cost a second too.

**Cause.** Only a failed dial counted against a mailbox, and one that hangs takes 8 s. Gateways were dialled one at a time, a second apart.

**Fix.** If another server answers, and none of the six has made a sound half a second after the last was asked, the outer mailboxes are visited. Not so in a crowd or after an outage, where silence is more likely overload. If no server answers, the 8 s for which a device blames its own network now count from then.
A gateway has two of its round trips, or four once it has taken the connection, and then all the others are dialled.

**Test.** Three wakes in `TestDeadServersAreNotWaitedFor` each failed 20 runs of 20.
