package delivery

import (
	"time"

	"keystead.example/keystead/internal/proto/datagram"
)

// Tries.
const (
	// gather is how long a path that has just opened waits for a request, before it gets its lease with a Ping.
	gather = 20 * time.Millisecond
	// A try is repeated after a round trip and a quarter, and slack. On a network where none has been timed it has blindWait.
	slack, blindWait = 50 * time.Millisecond, time.Second
	// diskWait is added for a check-in, which is answered only once it is durable.
	diskWait = 250 * time.Millisecond
	// pieceWait is added for a read that may draw many datagrams: the first takes that long on the slowest
	// link, and a needless repeat would bring them all again. A path's first try has it too, since it may queue behind such a read.
	pieceWait = 180 * time.Millisecond
	// queueWait is allowed for in each plain ask of a mailbox. One that is behind answers 200 ms late,
	// and would otherwise be asked everything twice. See journal/a-storm-that-ends.md.
	queueWait = 400 * time.Millisecond
	// longestTrip bounds what one slow answer can do to later waits.
	longestTrip = 2 * time.Second
	// While pieces of other answers arrive, a try may only be queued behind them. That excuses it for longestQueue.
	longestQueue = 2 * time.Second
	// lagFor is how long a timer that ran late lengthens the waits for answers.
	lagFor = 10 * time.Second
	// longestBusy bounds the wait that a server can ask for.
	longestBusy = 4 * time.Second
	// maxTries bounds the tries of one request.
	maxTries = 8
	// backlogPadding is how many full datagrams buy an address that is not proved room for ten edits.
	backlogPadding = 3
	// provedFor is a little less than the day for which a ticket vouches for an address.
	provedFor = 23 * time.Hour
	// The window begins as TCP's does.
	leastWindow, firstWindow, largestWindow = 2 * datagram.MaxSize, 10 * datagram.MaxSize, 24 * datagram.MaxSize
)

// Silence.
const (
	// A server is dialled once two tries have had their time, but not before dialAfter. If datagrams are known to
	// pass it is more likely busy, and a handshake would add to that, so it has dialBusyAfter.
	dialAfter, dialBusyAfter = 300 * time.Millisecond, 1500 * time.Millisecond
	// A read that the owner waits for has dialHurriedAfter, which leaves the round time for the dial.
	dialHurriedAfter = 750 * time.Millisecond
	// One that has only just answered is almost surely overloaded, and the dials of a crowd would keep it so. For what can wait it has
	// dialCrowdedAfter, as far as that keeps the promise.
	dialCrowdedAfter = 8 * time.Second
	// A mailbox that used to answer has dialKnownAfter for a read, while full datagrams pass. A dial still ends before the scheduler finds it late.
	dialKnownAfter = 4 * time.Second
	// One that has turned a dial away is overloaded. It has from shedFor to twice that, which leaves a dial time to keep the promise once the overload is over.
	shedFor = 11 * time.Second
	// For overloadFor, which covers two beats, its silence is put down to that.
	overloadFor = time.Minute
	// A mailbox that was late counts as that for lateFor, which covers the next beat.
	lateFor = 30 * time.Second
	// However crowded it seems, one that has stayed silent for longestThrift is dialled.
	longestThrift = 3 * time.Minute
	// An ask may come askEvery after the news, which leaves little of the 30 seconds, however slow the last answer was.
	dialIdleBy = 1800 * time.Millisecond
	// If that dial fails too, the next follows the first unanswered try after redialGap.
	redialGap = 10 * time.Second
	// A connection that took over firstSYN, or follows a failed one, waits for one more datagram, but not for longer than longestChance.
	firstSYN, longestChance = time.Second, 750 * time.Millisecond
	// A path that is down is tried after firstBackoff, and then ever more rarely, until the device sends one try in each turnGap.
	firstBackoff, turnGap = 250 * time.Millisecond, 2 * time.Second
	// longestBackoff keeps the promise of 30 seconds. It is also the pace after spareAfter tries, while another server does the job.
	longestBackoff = 22 * time.Second
	spareAfter     = 30
)

// Leases and connections.
const (
	// askEvery is within the 30 s after which many NATs forget. It is just over the gap between
	// calls for an absent peer, so that those set the beat and ride in the asks.
	askEvery = 26*time.Second + 300*time.Millisecond
	// A lease that has answered within freshFor is not asked again.
	freshFor = time.Second
	// confirmAfter is how long a notice waits for a read, before an ask stops the server from repeating it.
	confirmAfter = 200 * time.Millisecond
	// suspectWithin spreads the asks of all the devices that have lost one relay. Mailboxes
	// have longer, since they are then taking deposits, and no stand-in waits for their answer.
	suspectWithin, suspectMailboxWithin = time.Second, 5 * time.Second
	// A connection is given up after it has been idle for linger. That doubles, up to longestLinger, whenever
	// datagrams get no answer or the connection is needed again within regretFor.
	linger, longestLinger, regretFor = 10 * time.Second, time.Hour, time.Minute

	longestWake = time.Hour
)
