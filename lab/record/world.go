package record

import (
	"slices"
	"time"
)

// This file holds what the lab set up, did and measured from outside.

// Run (Nobody) describes the run. At least one surviving file must have it.
type Run struct {
	Name string
	// Edits, faults and lies stop at Duration, and stores are closed Settle later.
	Duration, Settle time.Duration
	// Tolerance bounds the difference between two machines' clocks; 0 on one machine.
	Tolerance time.Duration
	// Spread bounds how early or late any machine followed the schedule; 0 on one machine.
	Spread time.Duration
	// Fresh is the documented age up to which a peer's word counts as recent; 0 means five minutes.
	Fresh time.Duration
	// LogLimit is the documented bound on Final.LogSize, in the same unit; 0 means 1 MiB.
	LogLimit int
}

// Device declares a device. Repeats are harmless, so a merge step can declare
// the devices of a machine whose file was lost.
type Device struct {
	Vault, Machine int
	// Late marks a device that is not seeded and first appears by Joining.
	Late bool
	// Brief marks a device of a vault that is recorded in brief: see Abridge.
	Brief bool
	// Direct lists the devices that the lab lets it reach without a server.
	Direct []Node
}

// The roles of a server.
const (
	Relay   = "relay"
	Mailbox = "mailbox"
)

// Server declares a server. Repeats are harmless.
type Server struct {
	Role    string
	Machine int
}

// Presence (device) follows the workload's online and offline periods. A device
// is online until told otherwise. Write it before closing or opening the network.
type Presence struct{ Online bool }

// The kinds of Fault: the workload's verbs, and two that only machines suffer.
const (
	Kill         = "kill" // of a machine: a crash or a power loss
	Pause        = "pause"
	Wipe         = "wipe"
	Restore      = "restore_old_disk"
	Offline      = "offline" // of a machine: cut off from any of the others
	SkewClock    = "skew_clock"
	AdvanceClock = "advance_clock"
	Destroy      = "destroy" // a machine and its disks are gone for good
	Slow         = "slow"    // a machine's network or disk is degraded; it excuses nothing
)

// Fault (device or server; Nobody for AdvanceClock) is written just before the
// lab strikes. Each but a clock fault lasts until a Healed of its kind; one that
// is never healed lasts until the run settles.
type Fault struct {
	Kind string
	// By is the clock's offset, or for Restore the run time whose disk comes back.
	By time.Duration
}

// Healed ends the node's oldest open Fault of that kind. Write it just before
// reopening a device, and once a server listens again.
type Healed struct{ Kind string }

// MachineFault (Nobody) is a fault from outside the lab, on every node of a
// machine. It did not begin before the event's time, and was over by Until. Any
// file may hold it.
type MachineFault struct {
	Machine int
	Kind    string // Kill, Pause, Offline, Destroy or Slow
	Until   time.Duration
	// Onset is how long it may have taken to begin, and Recovery how long before
	// Until it may have ended. In between it certainly held.
	Onset, Recovery time.Duration
	// Side, unless zero, is shared by machines that were cut off together and could still reach each other.
	Side int
}

// Lie (server) says that the server misbehaves from the event's time to Until.
type Lie struct {
	Behaviour string // as in the workload file
	Until     time.Duration
}

// Deed (server) counts misdeeds carried out since the last Deed of that sort.
type Deed struct {
	Behaviour string
	Count     int
	// Forged says that altered or invented data was sent. Prints then has the fingerprint of each message.
	Forged bool
	Prints []Print
	Victim Node // Nobody if the liar cannot tell
}

// Links (device) lists the servers that the device dials or is connected to
// (Want), and the servers and directly linked devices that it is connected to
// (Up). Write it on a change; changes within a second or so may be merged, and
// going offline needs none.
type Links struct{ Want, Up []Node }

// Connected (device) says that the device now has, or no longer has, a connection
// to a server of one role that has answered its first request.
type Connected struct {
	Role string
	Up   bool
}

// Clock (Nobody) is one comparison of the file's machine's clock with the run's
// reference clock, which reads Offset more, give or take half of RoundTrip.
type Clock struct{ Offset, RoundTrip time.Duration }

// Traffic (device) counts bytes at the socket, both ways, since its last Traffic.
// Write it at time zero (set-up, which is ignored), after each second with more
// than a keep-alive, before disconnecting, just before each Presence, and at the end.
type Traffic struct{ Bytes int }

// Silence (device) says that no byte reached any of the device's sockets for
// this long before the event. Short silences need none.
type Silence struct{ For time.Duration }

// Overdue (device) says that the lab wakes the device this much later than
// planned. Write it just before that Presence.
type Overdue struct{ By time.Duration }

// Usage (server, or Nobody for a device process) samples a process every few seconds.
type Usage struct {
	RSS, Connections int
	CPU              time.Duration // since the process started
	Files, FileLimit int           // descriptors; 0 if unknown
}

// Exit (any node) is an exit, panic or exhaustion that the lab did not script,
// or a store that would not open.
type Exit struct{ Reason string }

func (*Run) tag() tag { return tagRun }
func (e *Run) code(c *codec) {
	c.text(&e.Name)
	c.duration(&e.Duration, &e.Settle, &e.Tolerance, &e.Spread, &e.Fresh)
	c.int(&e.LogLimit)
}

func (*Device) tag() tag { return tagDevice }
func (e *Device) code(c *codec) {
	c.int(&e.Vault, &e.Machine)
	c.flags(&e.Late, &e.Brief)
	list(c, &e.Direct, c.node)
}

func (*Server) tag() tag        { return tagServer }
func (e *Server) code(c *codec) { c.text(&e.Role); c.int(&e.Machine) }

func (*Presence) tag() tag        { return tagPresence }
func (e *Presence) code(c *codec) { c.flags(&e.Online) }

func (*Fault) tag() tag        { return tagFault }
func (e *Fault) code(c *codec) { c.text(&e.Kind); c.duration(&e.By) }

func (*Healed) tag() tag        { return tagHealed }
func (e *Healed) code(c *codec) { c.text(&e.Kind) }

func (*MachineFault) tag() tag { return tagMachineFault }
func (e *MachineFault) code(c *codec) {
	c.int(&e.Machine, &e.Side)
	c.text(&e.Kind)
	c.duration(&e.Until, &e.Onset, &e.Recovery)
}

func (*Lie) tag() tag        { return tagLie }
func (e *Lie) code(c *codec) { c.text(&e.Behaviour); c.duration(&e.Until) }

func (*Deed) tag() tag { return tagDeed }
func (e *Deed) code(c *codec) {
	c.text(&e.Behaviour)
	c.int(&e.Count)
	c.flags(&e.Forged)
	list(c, &e.Prints, func(p *Print) { c.bytes(p[:]) })
	c.node(&e.Victim)
}

func (*Links) tag() tag { return tagLinks }
func (e *Links) code(c *codec) {
	changes(c, &e.Want, c.last.want, c.node)
	changes(c, &e.Up, e.Want, c.node)
	c.last.want = slices.Clone(e.Want)
}

func (*Connected) tag() tag        { return tagConnected }
func (e *Connected) code(c *codec) { c.text(&e.Role); c.flags(&e.Up) }

func (*Clock) tag() tag        { return tagClock }
func (e *Clock) code(c *codec) { c.duration(&e.Offset, &e.RoundTrip) }

func (*Traffic) tag() tag        { return tagTraffic }
func (e *Traffic) code(c *codec) { c.int(&e.Bytes) }

func (*Silence) tag() tag        { return tagSilence }
func (e *Silence) code(c *codec) { scaled(c, &e.For, 0, time.Millisecond) }

func (*Overdue) tag() tag        { return tagOverdue }
func (e *Overdue) code(c *codec) { c.duration(&e.By) }

func (*Usage) tag() tag { return tagUsage }
func (e *Usage) code(c *codec) {
	c.int(&e.RSS, &e.Connections, &e.Files, &e.FileLimit)
	c.duration(&e.CPU)
}

func (*Exit) tag() tag        { return tagExit }
func (e *Exit) code(c *codec) { c.text(&e.Reason) }
