package keystead

import "time"

// Status is what a device knows about itself and its peers.
type Status struct {
	Vault       string `json:"vault"`
	Device      string `json:"device"`
	Head        string `json:"head"`
	Fingerprint string `json:"fingerprint"` // the head as words, to compare by eye
	Locked      bool   `json:"locked"`
	// Standing is this device's own DeviceState.
	Standing DeviceState `json:"standing"`
	// Restored is set from when a rollback is noticed until a peer has refilled the device.
	Restored bool `json:"restored"`
	// LocalOnly counts this device's edits that no paired peer is known to hold.
	LocalOnly int `json:"local_only"`
	// Conflicts and Held count records and edits that await the owner. While the
	// vault is locked they are the last counts known.
	Conflicts int `json:"conflicts"`
	Held      int `json:"held"`
	// MissingChunks counts the attachment chunks that have yet to arrive.
	MissingChunks int `json:"missing_chunks"`
	// Alarms and Warnings are the open, unacknowledged findings of each severity.
	Alarms   []Finding `json:"alarms"`
	Warnings []Finding `json:"warnings"`
	// Devices lists every device, this one and removed ones included, but not the paper key.
	Devices []Device   `json:"devices"`
	Paths   []PathInfo `json:"paths"`
}

// DeviceState is a device's standing in the vault.
type DeviceState string

// The standings.
const (
	Paired    DeviceState = "paired"
	Suspended DeviceState = "suspended"
	Removed   DeviceState = "removed"
)

// Device is one member of the vault, as this device sees it.
type Device struct {
	ID    string      `json:"id"`
	Name  string      `json:"name"`
	Self  bool        `json:"self"`
	State DeviceState `json:"state"`
	// AddedBy and RemovedBy name the signers of those changes.
	AddedBy   string `json:"added_by"`
	RemovedBy string `json:"removed_by,omitempty"`
	// Pending names the paired devices that have not yet confirmed this device's removal.
	Pending []string `json:"pending,omitempty"`
	// LastHeard is the latest moment, by this device's clock, at or after which the
	// peer provably spoke. It is nil if it never has. A replay cannot advance it.
	LastHeard *time.Time `json:"last_heard"`
	// Behind counts revisions that the peer lacks by its latest statement, and Ahead
	// those that it has and this device lacks.
	Behind int `json:"behind"`
	Ahead  int `json:"ahead"`
	// Current says that this device holds all that the peer held at LastHeard, and
	// that LastHeard is recent.
	Current bool `json:"current"`
	// Route is "direct", "relay", "mailbox", "bundle" or "none".
	Route string `json:"route"`
	// ClockSkew is how far the peer's clock is ahead, when that is over five minutes either way.
	ClockSkew time.Duration `json:"clock_skew_ns,omitempty"`
}

// PathInfo is the state of one connection that the device wants.
type PathInfo struct {
	Role  string `json:"role"` // "relay", "mailbox" or "direct"
	Addr  string `json:"addr"`
	Up    bool   `json:"up"`
	Error string `json:"error,omitempty"` // why it last failed
}

// Finding is something that the device noticed about the history, a peer or a server.
type Finding struct {
	ID string `json:"id"`
	// Kind is "diverged", "equivocation", "server-fault", "server-reset" or "stale";
	// or, about membership, "contested", "restored", "removed" or "membership".
	Kind string `json:"kind"`
	// Severity is "info", "warning" or "alarm".
	Severity  string   `json:"severity"`
	Devices   []string `json:"devices,omitempty"`
	DeviceIDs []string `json:"device_ids,omitempty"`
	Server    string   `json:"server,omitempty"`
	// What happened, what is still safe, and the command that comes next.
	What string `json:"what"`
	Safe string `json:"safe"`
	Next string `json:"next,omitempty"`

	First        time.Time `json:"first"`
	Last         time.Time `json:"last"`
	Count        int       `json:"count"`
	HasProof     bool      `json:"has_proof"`
	Acknowledged bool      `json:"acknowledged"`
	Resolved     bool      `json:"resolved"`
}

// EventKind says what an Event is about.
type EventKind string

// The kinds of event.
const (
	// Changed: records may have changed, here or on another device.
	Changed EventKind = "changed"
	// StatusChanged: Status would now answer differently.
	StatusChanged EventKind = "status"
	// Found: a finding was made or repeated.
	Found EventKind = "finding"
)

// Event tells an app to look again.
type Event struct {
	Kind    EventKind `json:"kind"`
	Finding *Finding  `json:"finding,omitempty"`
}

// Edit identifies a saved change, to ask later whether it is synced. It is the
// hash of the change's last revision, or empty if nothing needed saving.
type Edit string

// Newcomer is a device that asks to be paired. The owner compares Check on both screens.
type Newcomer struct {
	Name  string `json:"name"`
	Check string `json:"check"`
}

// JoinProgress reports on a Join.
type JoinProgress struct {
	Check   string // set once the sponsor has answered
	Missing int    // revisions and chunks still to come
}

// Recovery says how to take a vault back with its paper key.
type Recovery struct {
	PaperKey   string
	Name       string
	Passphrase []byte
	// KeepOthers leaves the other devices paired, as after a forgotten passphrase.
	// By default all of them are removed.
	KeepOthers bool
}

// Check is one line of a diagnosis.
type Check struct {
	Name   string `json:"name"`
	OK     bool   `json:"ok"`
	Detail string `json:"detail"`
	Hint   string `json:"hint,omitempty"`
}
