# A crowd hid the third relay for two minutes

State: fixed

**Found by** the whole storm on real machines, which broke the promise of 30 seconds in two vaults of 1,250. In each, one device knew for over 20 s that its peers held a revision, and did not get it.

**A wrong guess.** We blamed the mailboxes alone: late answers stretch a device's patience, and with it every wait before a call by a healthy relay.
But with healthy relays, and mailboxes that were late, silent or down, none of 240 simulated returns took over 15 s.
Nor were those vaults' relays healthy. The three on which the two devices sat were on machines that came 8th, 14th and 21st of 150 in resent TCP segments, and one had lost 1.8 of its 4 cores to its host.
Several of their peers had opened further relays. One device had its revision 1.3 s after it did so too. The other kept to one relay until it had its own.

**Cause.** After an outage, a device that finds answers or its own timers late puts off standby for up to two minutes, so as to spare the crowd. Usual relays that take a connection and deliver nothing are not failing, so no other stands in. Three working relays thus stayed closed.
The traces do not record a device's reasons, so it is an inference that this is what happened on those machines.

**Fix.** 20 s after its return, a device puts the further relays on standby if a peer has not answered or differs. Without a crowd it has done so by then already. The mailboxes still wait, since they are what a storm overloads.

**The price.** A device in a crowd opens three more relays at 20 s, and not when the crowd has gone. That fed an overload, so it is [now done only for a peer that no relay delivers](../a-return-cost-twice-as-much.md#on-an-idle-machine).

**Test.** The scenario `a-crowd-does-not-hide-the-third-relay` failed 137 seeds of 200, and on TCP all 200. It now fails 1 and none. [That rest](a-crowd-is-slow-to-use-the-third-relay.md) was fixed later.
Devices that start in such a crowd, and do not return from an outage, passed 80 runs of 80 before the fix, and are unchanged.

**What the fix broke.** Its deadline woke every device 20 s into a round, also one that stood by already. That put off the idle wake, at which a device notices a jump of the clock, and two `stale-*-after-a-short-visit` scenarios failed at one seed of 20.
The deadline is now set only where it is needed. Those scenarios allow 30 s, where the product may take a minute and 15 s, so they still depend on when that wake falls.
