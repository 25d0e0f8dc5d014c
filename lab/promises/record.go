package promises

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// span is a stretch of time, counted from the start of the run.
type span struct{ Start, End time.Duration }

func (s span) overlap(o span) time.Duration { return min(s.End, o.End) - max(s.Start, o.Start) }

// op is what a command was run for.
type op string

const (
	opSave    op = "save"    // set a key that is written once
	opUpdate  op = "update"  // set a key that many write
	opAttach  op = "attach"  // attach a file to a key that is written once
	opScratch op = "scratch" // set a key that will be deleted
	opDelete  op = "delete"  // rm or purge
	opRead    op = "read"    // get or attachment get
	opPeek    op = "peek"    // get on a locked device, with no passphrase
	opStatus  op = "status"  // status or sync
	opExport  op = "export"  // the whole vault, at the end
	opHeld    op = "held"    // the held edits, at the end
	opCopy    op = "copy"    // a look into the copy of a frozen device's folder
	opExpect  op = "expect"  // a step of a script, with its own expectation
	opPoll    op = "poll"    // a script's look at whether its next step is due
	opOther   op = "other"
)

// The exit codes that the manual gives.
const (
	exitPassphrase = 3
	exitLocalOnly  = 4
	exitAlarm      = 5
	exitNotFound   = 6
	exitNotCurrent = 7
)

// call is one run of the keystead command.
type call struct {
	span
	Vault, Device string
	Life          int // how often the device's folder had been restored
	Op            op
	Args          []string
	Stdin         string `json:",omitempty"`
	Stdout        string `json:",omitempty"` // for an attachment, its digest; for an export, see State
	Stderr        string `json:",omitempty"`
	Exit          int    // -1 if killed
	Doubted       bool   // it exited 7. Its answer is judged all the same, and Exit is what it would have been.

	Key   string            `json:",omitempty"` // a path, with fileSuffix for its attachment
	Value string            `json:",omitempty"` // as written or read
	State map[string]string `json:",omitempty"` // the values by key that a listing showed
	Probe int               `json:",omitempty"` // shared by a status and the copies taken with it
	Want  *expectation      `json:",omitempty"`
}

const fileSuffix = "#file"

// expectation is what one of the promises requires of a scripted call.
type expectation struct {
	Promise string
	Exits   []int
	Shows   []string // all are in the output
	Omits   []string `json:",omitempty"` // none is in the output
	Warns   []string `json:",omitempty"` // all are in standard error
	Within  span     `json:",omitzero"`  // the call ends by the end of this
}

// met reports whether a call gave what was expected, however late.
func (e *expectation) met(c *call) bool {
	shown := func(text string) bool { return strings.Contains(c.Stdout, text) }
	warned := func(text string) bool { return strings.Contains(c.Stderr, text) }
	return slices.Contains(e.Exits, c.Exit) && all(e.Shows, shown) && all(e.Warns, warned) &&
		!slices.ContainsFunc(e.Omits, shown)
}

func all(texts []string, holds func(string) bool) bool {
	return !slices.ContainsFunc(texts, func(text string) bool { return !holds(text) })
}

// observation is something that a script saw other than through a command, such as a request to its push service.
type observation struct {
	Promise, What string
	Got, Want     string
}

func (c *call) writes() bool {
	return slices.Contains([]op{opSave, opUpdate, opAttach, opScratch}, c.Op)
}

// status is the part of `status --json` that is judged.
type status struct {
	Head          string
	LocalOnly     int `json:"local_only"`
	MissingChunks int `json:"missing_chunks"`
	Restored      bool
	Alarms        []finding
	Warnings      []finding
	Paths         []path
	Left          *deposit // only from `sync`
}

// deposit says in how many mailboxes a sync has left the device's edits.
type deposit struct {
	Mailboxes, Needed  int
	WithoutAttachments bool `json:"without_attachments"`
}

func (s status) knowsOfCopy() bool {
	return slices.ContainsFunc(s.Alarms, func(f finding) bool { return strings.HasPrefix(f.What, "Another copy") })
}

// path is a connection to a server.
type path struct {
	Role, Addr string
	Up         bool
	Standby    bool
}

// mailboxes returns the addresses of those in use, and not only on standby.
func (s status) mailboxes() (addrs []string) {
	for _, p := range s.Paths {
		if p.Role == "mailbox" && p.Up && !p.Standby {
			addrs = append(addrs, p.Addr)
		}
	}
	return addrs
}

func (s status) String() string {
	return fmt.Sprintf("{head %.8s, %d local-only, %d chunks missing}", s.Head, s.LocalOnly, s.MissingChunks)
}

type finding struct {
	ID, Kind, Server, What string
	Devices                []string
	HasProof               bool `json:"has_proof"`
}

func (c *call) status() (s status, ok bool) {
	return s, c.Op == opStatus && json.Unmarshal([]byte(c.Stdout), &s) == nil && s.Head != ""
}

// harm is a kind of fault.
type harm string

const (
	killDaemon   harm = "kill daemon"
	killCommands harm = "kill commands"
	stopDaemon   harm = "stop daemon"
	stopCommands harm = "stop commands"
	stopDevice   harm = "stop device"
	fillDisk     harm = "fill disk"
	restoreDisk  harm = "restore device" // from the copy to the putting back
	cloneDevice  harm = "clone device"
	removeDevice harm = "remove device"
	pairAgain    harm = "pair again" // which ends a removal
	cutLink      harm = "cut link"
	killServer   harm = "kill server"
	stopServer   harm = "stop server"
	wipeServer   harm = "wipe mailbox"
	rewindServer harm = "restore mailbox"
	lie          harm = "lie"
)

// fault is harm done to a device of a vault, or to the server at an address.
type fault struct {
	span
	Harm   harm
	Vault  string `json:",omitempty"`
	Target string
	Detail string `json:",omitempty"` // the remover, the clone, or the lie
	Forged int    `json:",omitempty"` // messages that a liar altered or invented
}

// trial is a script's wait for its vault to agree, from the last edit until it had read every device.
// Each of the vault's keys is written by one device alone.
type trial struct {
	span
	Check, Vault string
	Devices      []string
	Lies         map[string]string `json:",omitempty"` // what each liar was to tell, by address
	LiesFrom     time.Duration     `json:",omitempty"`
}

// history is the whole record of a run.
type history struct {
	Version int
	Seed    uint64
	Only    []string            `json:",omitempty"` // the checks whose scripts ran, if nothing else did
	Vaults  map[string][]string // the devices of each vault under load
	Calls   []*call
	Faults  []fault
	Calms   []span // from the end of all faults and edits until the load resumed
	Trials  []trial
	Seen    []observation
	Logs    map[string]string // of daemons, by vault/device, and of servers, by address
	Exits   []string          // daemons and servers that ended unbidden
	Secrets []string
	Files   map[string]bool // each file left on a disk, and whether it shows a secret
	Stalls  []span          // when the machine did not run or flush for a heartbeat
	Loads   []float64       // the machine's load average, every few seconds
}

// struck returns the first fault of a kind on a device.
func (h *history) struck(vault, device string, kind harm) (fault, bool) {
	for _, f := range h.Faults {
		if f.Harm == kind && f.Vault == vault && f.Target == device {
			return f, true
		}
	}
	return fault{}, false
}

// standsAt reports whether a removal had yet to be ended, at a time, by pairing its device again.
func (h *history) standsAt(removal fault, at time.Duration) bool {
	return !slices.ContainsFunc(h.Faults, func(f fault) bool {
		return f.Harm == pairAgain && f.Vault == removal.Vault && f.Target == removal.Target &&
			f.Start > removal.Start && f.End < at
	})
}

// members returns a vault's devices, less those removed by a time.
func (h *history) members(vault string, at time.Duration) []string {
	return slices.DeleteFunc(slices.Clone(h.Vaults[vault]), func(device string) bool {
		f, removed := h.struck(vault, device, removeDevice)
		return removed && f.Start < at
	})
}

// stalled returns how much of s the machine stood still for.
func (h *history) stalled(s span) (total time.Duration) {
	stalls := slices.SortedFunc(slices.Values(h.Stalls), func(a, b span) int { return cmp.Compare(a.Start, b.Start) })
	for _, stall := range stalls {
		if d := stall.overlap(s); d > 0 {
			total += d
			s.Start = stall.End
		}
	}
	return total
}

// find returns the calls that match.
func (h *history) find(match func(*call) bool) (calls []*call) {
	for _, c := range h.Calls {
		if match(c) {
			calls = append(calls, c)
		}
	}
	return calls
}
