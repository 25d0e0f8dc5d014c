# Devices stop asking a silent relay, and miss that it has resumed

State: fixed

**Found by** a model tester (load): `silent-relay-resumes`; and a reading of the documented limits.

**How it shows.** The only path passes nothing on, though it answers pings, and later resumes on the same connections. The edit then waits for the next edit, `sync` or beacon, up to six hours, where 30 s are promised.

**Cause.** To keep the idle budget, `internal/schedule/call.go` stops calling a peer that has never answered after 2 minutes, and slows all calls after 20, even with an edit that is local-only.
The simulator hides the second: it ends a lie of over 19 minutes with a hang-up.

**Fix.** A peer that has not answered in this round, or that differs and is away, is called every 26 s with no end. Devices go on leaving the calling to one another.
Two kinds of call still slow down: those for a peer that answers and differs only in attachments, which may be lost for good, and those of a suspended device.
The same mistake stood in two more places. The search of the local network slowed down 10 minutes after an edit, and a mailbox that refused a deposit was left for hours although an edit was local-only.
The simulator no longer hangs up for a liar.

**Not enough.** Calling only while something is known to differ: after a restore of a whole disk, neither device knows.

**Mistakes on the way.** A suspended device called for ever, and was dismissed each time (5 of 300 seeds). And two devices that had shared the paths between them each called twice as often.

**Left.** A mailbox that drops its notice of a deposit is read again at the next round, not every 26 s. That matters only while the author stays offline.

**Tests.** The scenarios `relay-resumes-after-wake`, `relay-resumes-after-an-hour` and `relay-resumes-for-a-restored-disk`.

**Changed tests.** `silence` allowed 60 messages in an idle hour, which no device that keeps the fifth promise for an absent peer can meet. Calls are now counted apart, at most 144 on a path,
and only for a device with a peer that the simulator knows to be out of its reach. Any other device has the old budget, calls included. A run may have 10 million events, not 2.

**Cost.** The idle budget, whenever a paired device is offline: 138 calls an hour on each server in use, from one device of the vault and delivered to the others.
A daemon with five servers and its one peer off went from 14 to 115 kB an hour (one run each, of 130 s). That cannot be had for much less, by this reckoning (not measured). Any one path may be the one that resumes, and it gives no sign, so each must carry something at least every 30 s.
A call is 17 bytes of the 145 or so that each adds. The rest is the frame, the TLS record, TCP and IP headers and the acknowledgement, so an empty call would still cost about 100 kB an hour.
Calling on the five paths in turn would meet neither the budget nor the promise. So nothing was changed.
One edit with two of five devices online costs 73 kB in three minutes, where the limit was 35.
Simulated days with a device away take several times as long.
