package record

import "time"

// This file holds what devices were told, stored and showed. The event's Node is the device.

// Opened is written when a device opens its store: at the start, and after
// every restart. It must carry an earlier time than the Commits that follow.
type Opened struct {
	Key Hash // Short of its device ID
	// Frontier is what the store holds. If that is not at hand, leave it nil and
	// the next Commit with a frontier stands in.
	Frontier []Ref
}

// Joining says that the device starts to pair, with an empty store. The event's
// time is when the pairing was due. Repeat it for each new attempt.
type Joining struct{ Sponsor Node }

// Joined says that pairing has finished, and the device is running.
type Joined struct{ Key Hash }

// Removal says that this device has removed Target. Write it when the call returns.
type Removal struct {
	Target Hash // the removed device's Key
}

// The values of Revision.Kind that matter to the checker. Others are allowed.
const (
	EditRevision       = "edit"
	RemoveRevision     = "remove"
	AdmitRevision      = "admit"
	CheckpointRevision = "checkpoint"
)

// Revision is a revision that has become durable.
type Revision struct {
	Ref
	Kind    string
	Parents []Ref // the author's own previous revisions included
	Chunks  []Hash
	Size    int
}

// Exchange is a peer's new statement, whether it came from that peer or was passed on.
type Exchange struct {
	Peer         Hash
	Theirs, Ours []Ref // Ours is from before anything was merged
}

// Commit is one durable step of a device, timed inside the hook. Seeded
// revisions need none.
type Commit struct {
	Revisions []Revision
	Chunks    []Hash
	Exchanges []Exchange
	Frontier  []Ref // nil if unchanged
}

// Sizes gives the bytes of a statement and of the anti-rollback state. Only the
// maxima matter, so write it only when a process sees a new one.
type Sizes struct{ Statement, State int }

// Class says under which figures an edit is reported.
type Class uint8

// The classes of edit.
const (
	Single Class = iota
	Burst
	Attachment
)

// Write sets one field or attachment. Give every write a value of its own.
type Write struct {
	Field Hash // Digest of the name
	Value Hash // Digest of the value, or of the attachment's contents
}

// Edit is written when the call that saves an edit returns, also if it failed.
type Edit struct {
	Due    time.Duration
	Class  Class
	Record Hash // Digest of the record's ID, or of a path that no other record ever has
	Delete bool
	Writes []Write
	// AttachedBytes is the size of the files among Writes.
	AttachedBytes int
	// Revision is the Short of the hash that the call returned, or zero if it failed.
	Revision Hash
	Error    string
}

// Synced says that the device shows its edit as synced. Write it when that is
// first seen, and again if it is seen anew after being local-only.
type Synced struct{ Revision Hash }

// Claim says that a device shows itself as current with Peer, last heard Age ago
// by the device's own clock. Age is kept to the millisecond below.
type Claim struct {
	Peer Hash
	Age  time.Duration
}

// Current samples the peers that Status shows as current; about once a minute is
// enough. Take the event's time and the device's clock together, after Status returns.
type Current struct {
	Claims []Claim
	// Took is how long the call lasted. The device may have answered at its very start.
	Took time.Duration
}

// Finding is a finding that was made or repeated.
type Finding struct {
	Kind    string // as Status spells it
	Devices []Hash // the Keys that it names
	Server  Node
}

// Published is a finding that a step has just put in the app's queue, timed under the vault's lock.
// So it is in order with the device's Commits. It names no server. A Finding follows when the lab's reader has its turn.
type Published Finding

// Withdrawn says that a device has taken back its warning that a peer is stale. Take the event's time before asking the device.
type Withdrawn struct{ Peer Hash }

// Print is the fingerprint of a message.
type Print = [8]byte

// Arrived is a message, true or not, that the device took from a server that forges. A mailbox's notice is
// unsigned, so it is recorded only when the answer to the next request on its path contradicts it.
type Arrived struct {
	From   Node
	Print  Print
	Notice bool
}

// Rejected counts deliveries that the device logged as rejected since its last
// Rejected for that source. Up to a second's worth may be merged.
type Rejected struct {
	From  Node // the server or peer that delivered them, or Nobody if the log does not say
	Count int
}

// Complaint is what the device's log says against a server: why it rejected a
// delivery, or that it hung up on the server. Only the report reads it.
type Complaint struct {
	Server  Node
	Dropped bool
	Reason  string
}

// State is how a final store offers a value.
type State uint8

// The states of a value.
const (
	Shown       State = iota // the field's current value
	Conflicting              // listed as a conflict, beside the shown one
	Held                     // listed as a held edit
	Awaited                  // an attachment that the record lists, and whose contents the store says have not all arrived
)

// Value is one value in a final store.
type Value struct {
	Record Hash
	Write
	State State
}

// Final is a device's store, reopened with no network after the run. Write one
// for every device that has a store, removed ones too.
type Final struct {
	Frontier []Ref
	Head     Hash
	Contents Hash // Digest over all records, with their attachments as read back
	// Values covers at least each field that any edit of the vault wrote, in the
	// records that are not deleted, and all held edits. Attachments are read back.
	Values []Value
	// Deleted lists those records that edits touched and that are absent or in the trash.
	Deleted       []Hash
	MissingChunks int
	LogSize       int // of the log of rejections
}

func (*Opened) tag() tag        { return tagOpened }
func (e *Opened) code(c *codec) { c.key(&e.Key); c.frontier(&e.Frontier) }

func (*Joining) tag() tag        { return tagJoining }
func (e *Joining) code(c *codec) { c.node(&e.Sponsor) }

func (*Joined) tag() tag        { return tagJoined }
func (e *Joined) code(c *codec) { c.key(&e.Key) }

func (*Removal) tag() tag        { return tagRemoval }
func (e *Removal) code(c *codec) { c.key(&e.Target) }

func (*Commit) tag() tag { return tagCommit }
func (e *Commit) code(c *codec) {
	revisions, chunks, exchanges, frontier := len(e.Revisions) > 0, len(e.Chunks) > 0, len(e.Exchanges) > 0, len(e.Frontier) > 0
	c.flags(&revisions, &chunks, &exchanges, &frontier)
	if revisions {
		list(c, &e.Revisions, func(r *Revision) {
			c.ref(&r.Ref)
			c.text(&r.Kind)
			changes(c, &r.Parents, c.last.frontier, c.ref)
			list(c, &r.Chunks, c.hash)
			c.int(&r.Size)
		})
	}
	if chunks {
		list(c, &e.Chunks, c.hash)
	}
	if exchanges {
		list(c, &e.Exchanges, func(x *Exchange) {
			c.key(&x.Peer)
			changes(c, &x.Theirs, c.last.frontier, c.ref)
			changes(c, &x.Ours, c.last.frontier, c.ref)
		})
	}
	if frontier {
		c.frontier(&e.Frontier)
	}
}

func (*Sizes) tag() tag        { return tagSizes }
func (e *Sizes) code(c *codec) { c.int(&e.Statement, &e.State) }

func (*Edit) tag() tag { return tagEdit }
func (e *Edit) code(c *codec) {
	scaled(c, &e.Due, c.now, Tick)
	scaled(c, &e.Class, 0, 1)
	c.hash(&e.Record)
	c.flags(&e.Delete)
	list(c, &e.Writes, func(w *Write) { c.key(&w.Field); c.hash(&w.Value) })
	c.int(&e.AttachedBytes)
	c.hash(&e.Revision)
	c.text(&e.Error)
}

func (*Synced) tag() tag        { return tagSynced }
func (e *Synced) code(c *codec) { c.hash(&e.Revision) }

func (*Current) tag() tag { return tagCurrent }
func (e *Current) code(c *codec) {
	list(c, &e.Claims, func(cl *Claim) { c.key(&cl.Peer); scaled(c, &cl.Age, 0, time.Millisecond) })
	scaled(c, &e.Took, 0, time.Millisecond)
}

func (*Finding) tag() tag { return tagFinding }
func (e *Finding) code(c *codec) {
	c.text(&e.Kind)
	list(c, &e.Devices, c.key)
	c.node(&e.Server)
}

func (*Withdrawn) tag() tag        { return tagWithdrawn }
func (e *Withdrawn) code(c *codec) { c.key(&e.Peer) }

func (*Published) tag() tag        { return tagPublished }
func (e *Published) code(c *codec) { (*Finding)(e).code(c) }

func (*Arrived) tag() tag        { return tagArrived }
func (e *Arrived) code(c *codec) { c.node(&e.From); c.bytes(e.Print[:]); c.flags(&e.Notice) }

func (*Rejected) tag() tag        { return tagRejected }
func (e *Rejected) code(c *codec) { c.node(&e.From); c.int(&e.Count) }

func (*Complaint) tag() tag        { return tagComplaint }
func (e *Complaint) code(c *codec) { c.node(&e.Server); c.flags(&e.Dropped); c.text(&e.Reason) }

func (*Final) tag() tag { return tagFinal }
func (e *Final) code(c *codec) {
	c.frontier(&e.Frontier)
	c.hash(&e.Head)
	c.hash(&e.Contents)
	list(c, &e.Values, func(v *Value) {
		c.hash(&v.Record)
		c.key(&v.Field)
		c.hash(&v.Value)
		scaled(c, &v.State, 0, 1)
	})
	list(c, &e.Deleted, c.hash)
	c.int(&e.MissingChunks, &e.LogSize)
}
