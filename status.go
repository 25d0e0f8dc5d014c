package keystead

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keystead.example/keystead/internal/device/feed"
	"keystead.example/keystead/internal/device/naming"
	"keystead.example/keystead/internal/device/push"
	"keystead.example/keystead/internal/device/wording"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/words"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/status"
)

// Status is what a device knows about itself and its peers.
type Status struct {
	Vault       string `json:"vault"`
	Device      string `json:"device"`
	Head        string `json:"head"`
	Fingerprint string `json:"fingerprint"` // the head as words, to compare by eye
	Locked      bool   `json:"locked"`
	// Standing is this device's own DeviceState.
	Standing DeviceState `json:"standing"`
	// Doubts is all that the device knows that it lacks, and that may put a record out of date. Show it, and infer none from the other fields.
	// Its DoubtHeld and DoubtRival are only about the records that have one of their own.
	Doubts Doubts `json:"doubts"`
	// Restored is set from when a rollback is noticed until a peer has refilled the device.
	Restored bool `json:"restored"`
	// NeedsRoll says that a device waits for approval after an earlier release's recovery from a backup, and that a peer
	// could let it in. Any use of the paper key on the members ends that.
	NeedsRoll bool `json:"needs_roll,omitempty"`
	// Joining is set until a new device has received the whole vault.
	Joining bool `json:"joining"`
	// Fault says why the device cannot write to its disk, if its last try failed or the folder is read-only.
	Fault string `json:"fault"`
	// LocalOnly counts the edits here, whoever wrote them, that no paired peer is known to hold.
	LocalOnly int `json:"local_only"`
	// Unchecked is how many of LocalOnly are by peers whose word cannot be checked until more of their edits have come.
	Unchecked int `json:"unchecked,omitempty"`
	// InBrowsersOnly counts the edits that are synced, but whose only other copies are in browsers.
	InBrowsersOnly int `json:"in_browsers_only,omitempty"`
	// NeedsBackup says that only browsers hold the vault, and that this one has made no whole backup, or has changes that its last one,
	// of over 30 days ago, lacks. An app should urge the owner to make one, or to pair a computer.
	NeedsBackup bool `json:"needs_backup,omitempty"`
	// BackupFolder is as given to SetBackupFolder. LastBackup is when the latest whole backup was written there, or nil.
	// BackupTrouble says why the last try failed, that the folder or that backup is gone, or that a file there has more than this device.
	BackupFolder  string     `json:"backup_folder,omitempty"`
	LastBackup    *time.Time `json:"last_backup"`
	BackupTrouble string     `json:"backup_trouble,omitempty"`
	// BackupLacks counts the edits that this device has, and that backup has not.
	BackupLacks int `json:"backup_lacks,omitempty"`
	// BackupDue says that the folder has no whole backup with all of the history, pairings and removals too.
	BackupDue bool `json:"backup_due,omitempty"`
	// AwaitsUnlock says that some of LocalOnly can be passed on only while the device is unlocked.
	AwaitsUnlock bool `json:"awaits_unlock,omitempty"`
	// Conflicts and Held count records and edited fields that await the owner. A locked
	// device cannot count them: if edits have arrived since it last could, Uncounted is set,
	// and Held counts the edits that may have a held field.
	Conflicts int  `json:"conflicts"`
	Held      int  `json:"held"`
	Uncounted bool `json:"uncounted"`
	// MissingChunks counts the attachment chunks that have yet to arrive.
	MissingChunks int `json:"missing_chunks"`
	// NoRoom says that those chunks wait, because the disk is nearly full or a 32-bit build can map
	// no more. Records go on syncing, and the chunks follow by themselves once there is room.
	NoRoom bool `json:"no_room"`
	// Unreadable counts stored edits whose key has yet to arrive, so that records may be out of date.
	// Any unlocked peer that has the key passes it on. If none has it, a recovery with the paper key does.
	// It also counts a removed device's edits that cannot be judged until more history has arrived, and those
	// that the records lack while a folder is being paired again.
	Unreadable int `json:"unreadable"`
	// AwaitHistory is how many of Unreadable wait for history that another device holds, and not for a key.
	AwaitHistory int `json:"await_history,omitempty"`
	// NewerFormat counts stored edits that only a later release can read.
	NewerFormat int `json:"newer_format"`
	// OldStore is the folder with the vault that this device has left. It is deleted once no edit is local-only, or in browsers only.
	OldStore string `json:"old_store,omitempty"`
	// OldStoreStays says that it has edits which a move could not read. Only ForgetPurged then deletes it.
	OldStoreStays bool `json:"old_store_stays,omitempty"`
	// Unconfirmed lists the removals that the owner has to confirm on this device.
	Unconfirmed []UnconfirmedRemoval `json:"unconfirmed"`
	// Erasing is nil unless a device, one of those removals or the size of the history holds up erasing.
	Erasing *ErasingWait `json:"erasing"`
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
	RemovedBy string `json:"removed_by"`
	// Renewed says that these are the old keys of a device that has new ones, and that nobody else has removed it.
	Renewed bool `json:"renewed,omitempty"`
	// Retirement is empty unless it has asked to leave.
	Retirement Retirement `json:"retirement,omitempty"`
	// NamesInDoubt has every name that it has had, until the owner has acknowledged its renames here. Show them beside
	// its ID: a thief may have swapped two names. No method takes one of them meanwhile.
	NamesInDoubt []string `json:"names_in_doubt,omitempty"`
	// Pending names the paired devices that have not yet confirmed this device's removal.
	Pending []string `json:"pending"`
	// LastHeard is the latest moment, by this device's clock, at or after which the
	// peer provably spoke. It is nil if it never has. A replay cannot advance it.
	LastHeard *time.Time `json:"last_heard"`
	// Behind counts revisions that the peer lacks by its latest statement, and Ahead
	// those that it has and this device lacks.
	Behind int `json:"behind"`
	Ahead  int `json:"ahead"`
	// Current says that this device holds all that the peer held at LastHeard, and
	// that LastHeard is within five minutes. It is false while a copy of the peer is known to have more.
	Current bool `json:"current"`
	// Version is the Options.Version that the device last gave, or empty. Format is the highest format
	// version that it has said it reads, or 0.
	Version string `json:"version,omitempty"`
	Format  int    `json:"format,omitempty"`
	// NotUpgraded says that the peer may still run a release of format version 1, which
	// reads nothing that this one writes, removals included.
	NotUpgraded bool `json:"not_upgraded,omitempty"`
	// Route is "direct", "relay", "mailbox", "bundle", "push" or "none".
	Route string `json:"route"`
	// Push says whether the device can be woken, and PushService through which service. PushError
	// says why this device's last push to it failed, if it did.
	Push        PushState `json:"push,omitempty"`
	PushService string    `json:"push_service,omitempty"`
	PushError   string    `json:"push_error,omitempty"`
	// Browser is nil unless the device lives in one. Persistent then says that the browser has promised to keep its
	// storage. Without that, its word makes no edit synced.
	Browser    *InBrowser `json:"browser,omitempty"`
	Persistent bool       `json:"persistent,omitempty"`
	// ClockSkew is how far the peer's clock is ahead, when that is over five minutes either way.
	ClockSkew time.Duration `json:"clock_skew_ns"`
}

// The values of Device.Route.
const (
	RouteDirect  = "direct"
	RouteRelay   = "relay"
	RouteMailbox = "mailbox"
	RouteBundle  = "bundle"
	RoutePush    = "push"
	RouteNone    = "none"
)

// PathInfo is the state of one connection that the device wants. After a removal, which moves the vault to a new place on each server, it wants several to one.
type PathInfo struct {
	Role string `json:"role"` // "relay", "mailbox" or "direct"
	Addr string `json:"addr"`
	Up   bool   `json:"up"`
	// Standby says that the server is open only in case another device can reach none of the usual ones.
	Standby bool   `json:"standby,omitempty"`
	Error   string `json:"error,omitempty"` // why it is down, or what the server refuses although it is up
}

// UnconfirmedRemoval is a removal that another device has signed, and that the owner has not confirmed on this one.
// It is in force. But a thief could have signed it, so this device erases nothing meanwhile.
type UnconfirmedRemoval struct {
	// ID is for ConfirmRemoval.
	ID     string     `json:"id"`
	Signer DeviceName `json:"signer"`
	// SignerOut says that the signer has itself been removed or suspended, as a thief's device would be.
	SignerOut bool `json:"signer_out"`
	// Removes and Suspends list the devices that it keeps out.
	Removes  []DeviceName `json:"removes"`
	Suspends []DeviceName `json:"suspends"`
	// NewKeys says that it only ends the earlier keys of a folder that was renewed or paired again.
	NewKeys bool `json:"new_keys"`
	// Retired says that the device in Removes had asked for it. If the owner did that himself, call ConfirmRetirement.
	Retired bool `json:"retired,omitempty"`
	// What says all that in a sentence, and Next is the command that confirms it.
	What string `json:"what"`
	Next string `json:"next"`
}

// ErasingWait says why old and purged values are still on this device's disk, hidden and encrypted.
type ErasingWait struct {
	Since time.Time `json:"since"`
	// Overdue says that this has lasted for 30 days. An app should then urge the owner to end it.
	Overdue bool `json:"overdue"`
	// Devices must each sync or be removed. The one that has been silent longest is first.
	// Each of Status.Unconfirmed must be confirmed too.
	Devices []DeviceName `json:"devices"`
	// What says that in a sentence. Next is the next step for a person, and Remedy for a program.
	What   string `json:"what"`
	Next   string `json:"next"`
	Remedy Remedy `json:"remedy"`
}

// fingerprintWords gives a fingerprint 103 bits.
const fingerprintWords = 8

func (v *Vault) deviceState(m *membership.Member) DeviceState {
	if v.driver.Replica().Roster().RenewsRemoved(m) {
		return Removed // It cannot be approved.
	}
	return [...]DeviceState{Paired, Suspended, Removed}[m.Standing()]
}

// Status describes the device and its peers.
func (v *Vault) Status() (s Status, err error) {
	v.driver.AwaitRecords()
	var backups recovery.Rotation
	defer func() { v.lookAtBackups(backups, &s) }()
	err = v.driver.View(func(c *core.Core) error {
		if err := v.driver.CheckStore(); err != nil {
			return err
		}
		self, state := c.Replica.Roster().Get(c.Replica.ID()), c.Status()
		s = Status{
			Vault: c.Replica.Vault().String(), Device: self.Name, Standing: v.deviceState(self),
			Head: state.Head.String(), Fingerprint: words.Show(state.Head[:], fingerprintWords),
			Locked: state.Locked, Restored: state.Restored, Joining: state.Joining, NeedsRoll: c.Replica.Strangers.NeedsRoll(),
			LocalOnly: state.LocalOnly, Unchecked: c.Replica.Acks.Unchecked(),
			Conflicts: state.Conflicts, Held: state.Held, Uncounted: state.Uncounted, MissingChunks: state.MissingChunks,
			Unreadable: state.Unreadable, AwaitHistory: state.Absent, NewerFormat: state.Newer,
			Alarms: []Finding{}, Warnings: []Finding{}, Devices: lists.Map(state.Devices, v.device), Paths: v.pathInfo(),
		}
		slices.SortStableFunc(s.Devices, func(a, b Device) int { return cmp.Compare(a.Name, b.Name) })
		if fault := v.driver.CurrentFault(); fault != nil {
			s.Fault = fault.Error()
		}
		s.Doubts = doubtsOf(c, status.OfReads(c.Lacks()))
		v.describeBrowsers(c, &s)
		backups = v.describeBackups(c, &s)
		s.OldStore = v.driver.OldStore()
		s.OldStoreStays = s.OldStore != "" && v.driver.OldStoreHasMore()
		s.NoRoom = c.Replica.Wanted.WaitsForRoom()
		s.Unconfirmed, s.Erasing = describeErasing(c)
		s.AwaitsUnlock = s.Locked && !s.Joining && (c.Replica.Carried.HandingOver() || c.Replica.Basis.HoldsLastCopies())
		for _, f := range c.Replica.Findings.Newest() {
			switch severity := f.Kind.Severity(); {
			case f.Acknowledged || f.Resolved:
			case severity == findings.Alarm:
				s.Alarms = append(s.Alarms, v.describe(f))
			case severity == findings.Warning:
				s.Warnings = append(s.Warnings, v.describe(f))
			}
		}
		return nil
	})
	return s, err
}

func (v *Vault) device(s status.DeviceStatus) Device {
	d := Device{
		ID: s.ID.String(), Name: s.Name, Self: s.ID == v.driver.Replica().ID(), State: v.deviceState(s.Member), AddedBy: v.deviceName(s.Admission.Author),
		Behind: s.Behind, Ahead: s.Ahead, Current: s.Current && !s.CopyAhead, NotUpgraded: s.NotUpgraded, Route: s.Route, ClockSkew: s.Skew,
	}
	if d.Version, d.Format = s.Release, int(s.Reads); d.Self {
		d.Version, d.Format = v.options.Version, format.Version
	}
	if d.Browser, d.Persistent = publicBrowser(wording.OfBrowser(v.driver.Core(), s.Identity)), s.Persistent; d.Self && d.Browser != nil {
		d.Persistent = v.driver.Options().Persistent != nil && v.driver.Options().Persistent()
	}
	if subscription, stale := push.SubscriptionOf(v.driver.Core(), s.ID); subscription != nil {
		d.Push, d.PushService, d.PushError = PushActive, subscription.Service(), v.driver.Pusher().Trouble(s.ID)
		if stale {
			d.Push = PushStale
		}
	}
	d.Retirement, d.NamesInDoubt = v.retirementOf(s.Member), v.driver.Replica().Eraser.NamesInDoubt(s.Member)
	if s.Removals != nil {
		d.RemovedBy = v.deviceName(s.Removals[0].Author)
		d.Renewed = naming.OnlyRenewed(v.driver.Replica().Roster(), s.Member)
	}
	if s.Pending != nil {
		d.Pending = lists.Map(s.Pending, v.deviceName)
	}
	if !s.Heard.IsZero() {
		d.LastHeard = new(s.Heard.UTC())
	}
	return d
}

func (v *Vault) pathInfo() []PathInfo {
	all := []PathInfo{}
	if v.driver.Paths() == nil {
		return all
	}
	for _, p := range v.driver.Paths().Info() {
		info := PathInfo{Role: p.Path.Role.String(), Addr: p.Addr, Up: p.Up, Standby: v.driver.Core().Scheduler.OnStandby(p.Path)}
		if p.Err != nil {
			info.Error = p.Err.Error()
		}
		all = append(all, info)
	}
	return all
}

var erasingRemedies = map[wording.Obstacle]Remedy{
	wording.UnsyncedDevice: RemedySyncOrRemove,
	wording.Unconfirmed:    RemedyConfirmRemoval,
	wording.LargeHistory:   RemedyPurgeHistory,
	wording.NotUnlocked:    RemedyUnlock,
}

func describeErasing(c *core.Core) (unconfirmed []UnconfirmedRemoval, wait *ErasingWait) {
	removals := wording.Removals(c.Replica.Eraser.Unconfirmed())
	if w := wording.Erasing(c, removals); w != nil {
		wait = &ErasingWait{Since: w.Since, Overdue: w.Overdue, Devices: deviceNames(w.Devices), What: w.What, Next: w.Next, Remedy: erasingRemedies[w.First]}
	}
	return lists.Map(removals, func(r wording.Removal) UnconfirmedRemoval {
		return UnconfirmedRemoval{
			ID: r.ID, Signer: DeviceName(r.Signer), SignerOut: r.SignerOut, NewKeys: r.NewKeys, Retired: r.Retired,
			Removes: deviceNames(r.Removes), Suspends: deviceNames(r.Suspends), What: r.What, Next: r.Next,
		}
	}), wait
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
	// Records is set for Changed.
	Records *ChangedRecords `json:"records,omitempty"`
}

// ChangedRecords says where to look after a Changed event.
type ChangedRecords struct {
	// Paths lists, in order, where a record has come, gone or changed. A move names both paths.
	Paths []string `json:"paths,omitempty"`
	// All says that any record may have changed, and Paths is then empty. It is set while the vault is
	// locked, after a change of membership or a checkpoint, when a Doubt about every record begins or ends, and in place of over a thousand paths.
	All bool `json:"all,omitempty"`
}

const maxChangedPaths = 1000

// mergeChanges returns a new value, since a reader may hold either.
func mergeChanges(a, b ChangedRecords) *ChangedRecords {
	paths := slices.Concat(a.Paths, b.Paths)
	slices.Sort(paths)
	if paths = slices.Compact(paths); a.All || b.All || len(paths) > maxChangedPaths {
		return &ChangedRecords{All: true}
	}
	return &ChangedRecords{Paths: paths}
}

// Events delivers events until ctx ends or the vault closes, and then closes the
// channel. A slow reader never holds up the vault: like events merge.
func (v *Vault) Events(ctx context.Context) <-chan Event {
	_ = v.driver.View(func(*core.Core) error { return nil }) // takes any step that is due, whose events are from before the call
	return v.events.Subscribe(ctx)
}

func (v *Vault) flag(found []findings.Finding) {
	for _, f := range found {
		if f.Kind.Severity() > findings.Info && f.Count == 1 {
			v.options.Logger.Warn("finding", "kind", f.Kind, "id", f.ID, "what", v.describe(f).What)
		}
	}
	v.events.Publish(func(add func(Event)) {
		for _, f := range found {
			add(Event{Kind: Found, Finding: new(v.describe(f))})
		}
	})
}

func (v *Vault) publish(out core.Output) {
	var changed ChangedRecords
	if out.Changed {
		paths, known := v.driver.Replica().Current.TakeChangedPaths()
		changed = ChangedRecords{Paths: paths, All: !known}
	}
	if v.doubtsChanged() {
		out.Changed, out.StatusChanged, changed.All = true, true, true
	}
	v.events.Publish(func(add func(Event)) {
		if out.Changed {
			add(Event{Kind: Changed, Records: mergeChanges(changed, ChangedRecords{})})
		}
		if out.StatusChanged {
			add(Event{Kind: StatusChanged})
		}
	})
}

// newFeed returns a feed in which like events merge, so that it has room for all that can differ.
func newFeed() *feed.Feed[Event] {
	return feed.New(feed.Rules[Event]{
		Room: findings.MaxFindings + 2,
		Topic: func(e Event) feed.Topic {
			if e.Finding == nil {
				return feed.Topic{Kind: string(e.Kind)}
			}
			return feed.Topic{Kind: string(e.Kind), ID: e.Finding.ID}
		},
		Merge: func(unread, e Event) Event {
			if e.Records != nil {
				e.Records = mergeChanges(*unread.Records, *e.Records)
			}
			return e
		},
	})
}
