package keystead

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"keystead.example/keystead/internal/device/attachments"
	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/device/reader"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// Record is one item of the vault.
type Record struct {
	ID string `json:"id"`
	// Path is unique in the vault. If two records are given one path on different
	// devices, or the path of one in the trash is used again, one has a suffix.
	Path string `json:"path"`
	// Login is its user name or else its e-mail address, and Site the host in its "url". They are for a list to show,
	// so they are cut short and hold no password. Fill in from Fields.
	Login string `json:"login,omitempty"`
	Site  string `json:"site,omitempty"`
	// Fields holds "password", "username", "url", "notes", "totp" and any others.
	// List leaves it nil.
	Fields      map[string]string `json:"fields,omitempty"`
	Attachments []Attachment      `json:"attachments,omitempty"`
	Created     time.Time         `json:"created"`
	Modified    time.Time         `json:"modified"`
	Archived    bool              `json:"archived,omitempty"`
	Trashed     bool              `json:"trashed,omitempty"`
	// Conflicts names the fields that have concurrent values.
	Conflicts []string `json:"conflicts,omitempty"`
	// Doubts says why the record may be out of date. List and Search give only its DoubtHeld and DoubtRival: call Vault.Doubts beside them.
	Doubts Doubts `json:"doubts,omitempty"`
	// Sides has the ways to fill in a record whose fields conflict. Only Logins gives it, and Mixed.
	Sides []Side `json:"sides,omitempty"`
	// Mixed says that the conflict is between the logins of several sites. Fields and Sides have only what was saved for
	// the address that was asked for. Save a new password as a new record, since an edit would replace the others' too.
	Mixed bool `json:"mixed,omitempty"`
	// Crossed says that the address was added on one device while a secret was changed on another, so that nobody has put the two
	// together. Fill it in only once the owner has chosen it. Saving either again ends that. Only Logins gives it.
	Crossed bool `json:"crossed,omitempty"`
	// SavedFor is the host whose login this is. Only SiblingLogins gives it.
	SavedFor string `json:"saved_for,omitempty"`
	// Held names the fields that have a held value, which may be newer than the one in Fields.
	// It may belong to another record that was given this path.
	Held []string `json:"held,omitempty"`
	// Rivals lists the other records outside the trash that were given this path, as they are shown.
	// Any of them may have the newer values.
	Rivals []string `json:"rivals,omitempty"`
	// Unchecked says that Sync is RecordLocalOnly only because this device is behind: the peers that wrote
	// the record have newer edits, and their word cannot be checked until those have come.
	Unchecked bool `json:"unchecked,omitempty"`
	// InBrowsersOnly says that Sync is RecordSynced, but that the only other copies of some value are in browsers, which can lose them.
	InBrowsersOnly bool `json:"in_browsers_only,omitempty"`
	// Unreadable, AwaitHistory and NewerFormat are as in Status: edits that this device stores and cannot read.
	// Any of them may have changed this record. List leaves them zero.
	Unreadable   int `json:"unreadable,omitempty"`
	AwaitHistory int `json:"await_history,omitempty"`
	NewerFormat  int `json:"newer_format,omitempty"`
	// Unopened says that another device has left changes which this one cannot open, because that device has not
	// heard of this one's keys. They come once it has synced again. List leaves it false.
	Unopened bool `json:"unopened,omitempty"`
	// Moved says that the owner has moved to a new vault, where the record may have changed. See Vault.Moved. List leaves it false.
	Moved bool `json:"moved,omitempty"`
	// Sync says whether another device holds the record as it is shown.
	Sync SyncState `json:"sync"`
	// Version is an opaque token for Change.Base, Choice.Base, PurgeVersions and EmptyTrash.
	// List gives it only for records in the trash.
	Version string `json:"version,omitempty"`
}

// MayBeOutdated reports whether this device knows of an edit that may have a newer value than the
// record shows. An app should say so wherever it shows or fills in the record.
func (r Record) MayBeOutdated() bool { return len(r.Doubts) > 0 }

// FieldName returns the key under which Fields holds a field that someone typed. The two differ if
// they spell an accented letter in different ways, which look alike.
func (r Record) FieldName(typed string) (name string, ok bool) {
	return names.Find(typed, maps.Keys(r.Fields))
}

// Attachment describes a file of a record.
type Attachment struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// SyncState says whether a record would survive the loss of this device.
type SyncState string

// The sync states.
const (
	// RecordSynced: another paired device is known to hold each of the record's current values.
	RecordSynced SyncState = "synced"
	// RecordLocalOnly: some value may be on this device alone.
	RecordLocalOnly SyncState = "local-only"
)

// The names under which values other than fields are listed.
const (
	FieldPath     = records.FieldPath
	FieldState    = records.FieldState    // "kept" or "deleted"
	FieldArchived = records.FieldArchived // "yes" or unset
	FieldPurge    = records.FieldPurge    // only among held values; its value is "history" if it is of the history alone
	FieldFile     = records.FieldFile     // followed by the attachment's name
)

// Value is one write to one field.
type Value struct {
	ID       string    `json:"id"`
	Path     string    `json:"path"`
	Field    string    `json:"field"`
	Value    string    `json:"value"`
	Unset    bool      `json:"unset"`
	Device   string    `json:"device"`
	DeviceID string    `json:"device_id"`
	Time     time.Time `json:"time"`
	Edit     Edit      `json:"edit"`
	Current  bool      `json:"current"` // the value that is shown
	// WasHeld marks, in a history, a value that a removal would hold had it not been replaced. A thief may have written it.
	WasHeld bool `json:"was_held,omitempty"`
	// Imported marks a value that an import has set beside the record's own, as a conflict.
	Imported bool `json:"imported,omitempty"`
}

// Conflict lists the concurrent values of one field, the shown one first.
// A FieldPath conflict with one value is a record whose path another has too, or
// one that was edited while another device purged it; choosing the value keeps it.
type Conflict struct {
	Path   string  `json:"path"`
	Field  string  `json:"field"`
	Values []Value `json:"values"`
	// Version is that of the record, for Choice.Base.
	Version string `json:"version"`
}

// LogEntry is one change to one record.
type LogEntry struct {
	Edit     Edit      `json:"edit"`
	Time     time.Time `json:"time"`
	Device   string    `json:"device"`
	DeviceID string    `json:"device_id"`
	Path     string    `json:"path"`
	Action   string    `json:"action"` // create, edit, move, delete, undelete, archive, unarchive or copy
	Fields   []string  `json:"fields"`
	// Stamped is set if a clock may have been wrong, and the edit may have been made as late as this. It is the edit's own time if that is
	// after its arrival; or, if this device made it after its clock had stepped back, the time when that had caught up.
	// If its author's clock has never been measured, it is the time of arrival. For an edit that was salvaged or handed over, it is the time of that.
	Stamped time.Time `json:"stamped,omitzero"`
	// Purged says that values which the edit replaced have been purged, so that Undo cannot put them back.
	Purged bool `json:"purged,omitempty"`
}

// The values of LogEntry.Action.
const (
	ActionCreate    = "create"
	ActionEdit      = "edit"
	ActionMove      = "move"
	ActionDelete    = "delete"
	ActionUndelete  = "undelete"
	ActionArchive   = "archive"
	ActionUnarchive = "unarchive"
	// ActionCopy has only written values again, as a move to a new vault does. Undo refuses it.
	ActionCopy = "copy"
)

// FieldValue is the value that one record shows in one field.
type FieldValue struct {
	Path  string `json:"path"`
	Value string `json:"value"`
	// Since is when the record first had this value.
	Since time.Time `json:"since"`
	// KnownTo names the removed devices that could read this text, in any record or its history: it was saved
	// by one who had not heard of their removal, or was imported or brought back with a date before that.
	KnownTo []string `json:"known_to,omitempty"`
	// MaybeKnownTo names those for which this device cannot tell. It was paired, restored or upgraded after
	// the history that would show it was erased. Treat the text as known, unless another device is sure.
	MaybeKnownTo []string `json:"maybe_known_to,omitempty"`
}

// Get returns the record with this path. It fails with ErrNotFound if there is none or it
// is in the trash, and like every method on records with ErrLocked until Unlock.
func (v *Vault) Get(path string) (Record, error) {
	r, err := v.Inspect(path)
	if r.Trashed {
		return Record{}, r.Doubts.qualify(errs.Public(records.InTrash(path)))
	}
	return r, err
}

// GetByID is Get for the record with this ID, whatever its path has become. If two devices turn out to have made the same
// record, both IDs find it, and the result has one of them. To change it, use its Version, as in Change.Base or MoveVersion.
func (v *Vault) GetByID(id string) (Record, error) {
	return driver.Query(v.driver, func(s *records.State) (Record, error) {
		found, held, err := s.ByID(id)
		if err != nil {
			return Record{}, v.unlessInDoubt(err, held)
		}
		r := v.wholeRecord(found, v.sharedDoubts())
		if r.Trashed {
			return Record{}, r.Doubts.qualify(errs.Public(records.InTrash(r.Path)))
		}
		return r, nil
	})
}

// Inspect is Get for any path that List gives, the trash included.
func (v *Vault) Inspect(path string) (r Record, err error) {
	narrow := func(bases []records.Base, batches []records.Batch) *records.State {
		return records.LoadPath(bases, batches, path)
	}
	if v.driver.Glance(narrow, func(s *records.State) { r, err = v.inspect(s, path) }) {
		return r, errs.Public(err)
	}
	return driver.Query(v.driver, func(s *records.State) (Record, error) { return v.inspect(s, path) })
}

func (v *Vault) inspect(s *records.State, path string) (Record, error) {
	found, err := s.Get(path)
	if err != nil {
		return Record{}, v.unlessLacking(s, path, err)
	}
	return v.wholeRecord(found, v.sharedDoubts()), nil
}

// unlessLacking adds to the error for something that is not at a path why the device may only lack it. It must be called under the lock.
func (v *Vault) unlessLacking(s *records.State, path string, err error) error {
	return v.unlessInDoubt(err, s.HeldAt(path))
}

// unlessInDoubt is unlessLacking for a caller that knows whether a held edit has what was asked for.
func (v *Vault) unlessInDoubt(err error, held bool) error {
	if !errors.Is(err, records.ErrNotFound) {
		return err
	}
	doubts := v.sharedDoubts()
	if held {
		doubts = slices.Insert(doubts, 0, heldDoubt("a held edit has values for it", nil))
	}
	return doubts.qualify(err)
}

// List returns records by path, without fields; all includes trash and archive.
func (v *Vault) List(all bool) ([]Record, error) {
	return v.listed(func(s *records.State, convert func(records.Record) Record) *records.Survey[Record] {
		return records.SurveyList(s, all, convert)
	})
}

// Paths returns the paths of the records that List would, several times sooner.
func (v *Vault) Paths(all bool) ([]string, error) {
	return driver.Surveyed(v.driver, func(s *records.State) *records.Survey[string] { return s.SurveyPaths(all) })
}

// Search lists the records outside the trash that hold all the words, whatever their case and
// accents, in their path, an attachment's name or what listings show of a field. With the word "in:hidden" it also reads notes
// and other hidden fields, but never passwords, one-time-code keys, passkeys or PRIVATE KEY blocks.
func (v *Vault) Search(words string) ([]Record, error) {
	return v.listed(func(s *records.State, convert func(records.Record) Record) *records.Survey[Record] {
		return records.SurveySearch(s, words, convert)
	})
}

// SearchPaths returns the paths of the records that Search would, sooner if they are many.
func (v *Vault) SearchPaths(words string) ([]string, error) {
	return driver.Surveyed(v.driver, func(s *records.State) *records.Survey[string] { return s.SurveySearchPaths(words) })
}

// listed runs a survey that lists records.
func (v *Vault) listed(begin func(*records.State, func(records.Record) Record) *records.Survey[Record]) ([]Record, error) {
	var survey *records.Survey[Record]
	var localOnly, unchecked, inBrowsersOnly func(path string) bool // Each holds for one turn.
	convert := func(r records.Record) Record {
		out := publicRecord(r, localOnly(r.Path))
		out.Unchecked = out.Sync == RecordLocalOnly && unchecked(r.Path)
		out.InBrowsersOnly = out.Sync == RecordSynced && inBrowsersOnly(r.Path)
		return out
	}
	step := driver.StepFunc(func() bool {
		localOnly, unchecked = v.driver.Replica().Acks.LocalOnlyTest(), v.driver.Replica().Acks.UncheckedTest()
		inBrowsersOnly = v.inBrowsersOnlyTest()
		return survey.Step()
	})
	if err := v.driver.Survey(func(s *records.State) []driver.Stepper { survey = begin(s, convert); return []driver.Stepper{step} }, nil); err != nil {
		return nil, err
	}
	return lists.OrEmpty(survey.Result()), nil
}

// NearPaths returns up to three paths for which this one may be a slip of case or of the fingers, the likeliest first.
// Show them when a save has made a record: the one that was meant goes on giving the old password.
func (v *Vault) NearPaths(path string) ([]string, error) {
	return driver.Query(v.driver, func(s *records.State) ([]string, error) { return append([]string{}, s.NearPaths(path)...), nil })
}

// FieldValues lists, by path, what the records outside the trash and the archive have in one field, such as "password".
func (v *Vault) FieldValues(field string) ([]FieldValue, error) {
	all, err := driver.Surveyed(v.driver, func(s *records.State) *records.Survey[records.FieldValue] { return records.SurveyField(s, field) })
	var sure, unsure map[string][]string
	if err == nil {
		sure, unsure, err = v.knownTo(all)
	}
	if err != nil {
		return nil, err
	}
	return lists.OrEmpty(lists.Map(all, func(f records.FieldValue) FieldValue {
		value := FieldValue{Path: f.Path, Value: f.Value, Since: recordTime(f.Since), KnownTo: slices.Clone(sure[f.Value])}
		for _, name := range unsure[f.Value] {
			if !slices.Contains(value.KnownTo, name) {
				value.MaybeKnownTo = append(value.MaybeKnownTo, name)
			}
		}
		return value
	})), nil
}

// knownTo names, for each of some values, the removed devices that could read it, and those that perhaps could.
func (v *Vault) knownTo(values []records.FieldValue) (sure, unsure map[string][]string, err error) {
	readers, err := driver.Query(v.driver, func(s *records.State) ([]transfer.Reader, error) {
		return v.withoutRetired(append(transfer.Noted(s), v.driver.Replica().Timeline.Readers()...)), nil
	})
	if len(readers) == 0 {
		return nil, nil, err
	}
	texts, sure, unsure := map[string]bool{}, map[string][]string{}, map[string][]string{}
	for _, f := range values {
		texts[f.Value] = true
	}
	known, err := driver.Surveyed(v.driver, func(s *records.State) *records.Survey[transfer.Known] {
		return transfer.SurveyExposure(s, readers, texts)
	})
	for _, k := range known {
		devices := sure
		if k.Unsure {
			devices = unsure
		}
		devices[k.Text] = slices.Compact(append(devices[k.Text], k.Device))
	}
	return sure, unsure, err
}

// ReadAttachment writes an attachment's contents to w. If they have not all arrived
// from another device yet, it stops part-way with ErrIncomplete.
func (v *Vault) ReadAttachment(path, name string, w io.Writer) error {
	f, err := driver.Query(v.driver, func(s *records.State) (records.File, error) {
		f, err := s.File(path, name)
		return f, v.unlessLacking(s, path, err)
	})
	if err != nil {
		return err
	}
	return attachments.Read(v.driver, path, name, f, w)
}

// PresentID returns the ID that the record of an earlier Version has now. It changes when two devices turn out to have made the same record.
func (v *Vault) PresentID(version string) (string, error) {
	return driver.Query(v.driver, func(s *records.State) (string, error) { return s.PresentID(version) })
}

// History lists a record's values, newest first. All are kept until the record is purged.
func (v *Vault) History(path string) ([]Value, error) {
	return driver.Query(v.driver, func(s *records.State) ([]Value, error) {
		values, err := s.WholeHistory(path)
		if err != nil {
			return nil, v.unlessLacking(s, path, err)
		}
		return lists.Map(values, v.publicValue), nil
	})
}

// Conflicts lists the fields that have concurrent values, by path.
func (v *Vault) Conflicts() ([]Conflict, error) {
	all, err := driver.Surveyed(v.driver, (*records.State).SurveyConflicts)
	return driver.MapInTurns(v.driver, all, err, v.publicConflict)
}

// ConflictsAt is Conflicts for the record with this path, if there is one, and does not go through the others.
func (v *Vault) ConflictsAt(path string) ([]Conflict, error) {
	return driver.Query(v.driver, func(s *records.State) ([]Conflict, error) {
		return lists.Map(s.ConflictsAt(path), v.publicConflict), nil
	})
}

// Held lists the values that are stored but take effect only if they are chosen, such
// as those that a device wrote after it was removed.
func (v *Vault) Held() ([]Value, error) {
	all, err := driver.Surveyed(v.driver, (*records.State).SurveyHeld)
	return driver.MapInTurns(v.driver, all, err, v.publicValue)
}

// Log lists changes, newest first. A limit of 0 means all that are kept. Times are by this device's clock: another
// device's are corrected by its ClockSkew, and are never later than the edit's arrival.
func (v *Vault) Log(limit int) ([]LogEntry, error) {
	return v.logWhere(limit, func(records.Origin) bool { return true })
}

// Reader reads a vault as it stood at one moment, no earlier than the call of OpenReader. It is for a second
// process, such as an autofill extension: the app may have the vault open and be writing to it, or may not be running.
//
// A Reader writes nothing, uses no network, holds no file open and needs no Keystore. Its methods are
// those of Vault with the same names, and are safe for concurrent use.
type Reader struct {
	inner *reader.Reader
}

// OpenReader reads the vault in o.Dir, locked. To see later changes, open another Reader.
func OpenReader(ctx context.Context, o Options) (*Reader, error) {
	o, err := o.withDefaults()
	if err != nil {
		return nil, err
	}
	inner, err := reader.Open(ctx, o.inner())
	if err != nil {
		return nil, err
	}
	return &Reader{inner}, nil
}

// vault returns a Vault that can only be read.
func (r *Reader) vault() *Vault { return &Vault{driver: r.inner.Device()} }

// Outdated reports whether the app has stored anything that the Reader does not show.
func (r *Reader) Outdated() bool { return r.inner.Outdated() }

// Unlock takes the passphrase. Hashing it needs 64 MiB, which is more than some extensions are allowed.
func (r *Reader) Unlock(passphrase []byte) error {
	return r.inner.Unlock(func(d *driver.Driver) error { return d.Unlock(passphrase) })
}

// UnlockWithKey takes a key from Vault.NewUnlockKey.
func (r *Reader) UnlockWithKey(key []byte) error {
	return r.inner.Unlock(func(d *driver.Driver) error { return d.UnlockWithKey(key) })
}

// Get returns the record with this path.
func (r *Reader) Get(path string) (Record, error) { return r.vault().Get(path) }

// List returns records by path, without fields; all includes trash and archive.
func (r *Reader) List(all bool) ([]Record, error) { return r.vault().List(all) }

// Search lists the records that hold all the words.
func (r *Reader) Search(words string) ([]Record, error) { return r.vault().Search(words) }

// Logins returns the records that may be filled in at an address.
func (r *Reader) Logins(address string) ([]Record, error) { return r.vault().Logins(address) }

// ReadAttachment writes an attachment's contents to w.
func (r *Reader) ReadAttachment(path, name string, w io.Writer) error {
	return r.vault().ReadAttachment(path, name, w)
}

// Doubts lists what the device knew that it lacked. A Reader cannot tell whether the app is fetching it.
func (r *Reader) Doubts() (Doubts, error) { return r.vault().Doubts() }

// Findings lists what the device has noticed.
func (r *Reader) Findings() []Finding { return r.vault().Findings() }

// Close forgets the keys and records.
func (r *Reader) Close() { r.inner.Close() }

func recordTime(ms int64) time.Time { return time.UnixMilli(ms).UTC() }

func publicRecord(r records.Record, localOnly bool) Record {
	sync := RecordSynced
	if localOnly {
		sync = RecordLocalOnly
	}
	out := Record{
		ID: r.ID, Path: r.Path, Fields: r.Fields, Created: recordTime(r.Created), Modified: recordTime(r.Modified),
		Archived: r.Archived, Trashed: r.Trashed, Conflicts: r.Conflicts, Held: r.Held, Rivals: r.Rivals,
		Version: r.Version, Sync: sync, Login: r.Login(), Site: r.Site(),
	}
	out.Doubts = out.ownDoubts()
	for _, f := range r.Files {
		out.Attachments = append(out.Attachments, Attachment(f))
	}
	return out
}

func (v *Vault) publicValue(x records.Value) Value {
	device := v.deviceName(x.Writer)
	switch {
	case x.Untold:
		device = fmt.Sprintf("unknown (checkpoint of %s)", device)
	case x.Earlier != "":
		device = fmt.Sprintf("%s (via %s)", x.Earlier, v.deviceName(x.Origin.Author))
	case x.AcceptedOf != nil && *x.AcceptedOf != x.Writer:
		device = fmt.Sprintf("%s (via %s)", v.deviceName(*x.AcceptedOf), device)
	}
	return Value{
		ID: x.ID, Path: x.Path, Field: x.Field, Value: x.Value, Unset: x.Unset, Current: x.Current, WasHeld: x.Unapplied, Imported: x.Rival,
		Device: device, DeviceID: x.Writer.String(), Time: recordTime(x.Time), Edit: Edit(x.Origin.Rev.String()),
	}
}

// sharedDoubts returns those that are about every record. It must be called under the lock.
func (v *Vault) sharedDoubts() Doubts {
	return doubtsOf(v.driver.Core(), ofEveryRecord(v.driver.Core()))
}

// wholeRecord adds to a record all that bears on whether it is up to date. It must be called under the lock.
func (v *Vault) wholeRecord(found records.Record, shared Doubts) Record {
	r := publicRecord(found, v.driver.Replica().Acks.IsLocalOnly(found.Path))
	r.Unchecked = r.Sync == RecordLocalOnly && v.driver.Replica().Acks.UncheckedTest()(found.Path)
	r.InBrowsersOnly = r.Sync == RecordSynced && v.inBrowsersOnlyTest()(found.Path)
	r.Doubts = append(r.Doubts, shared...)
	for _, d := range shared {
		switch d.Reason {
		case DoubtNoHistory:
			r.Unreadable, r.AwaitHistory = r.Unreadable+d.Count, d.Count
		case DoubtNoKey:
			r.Unreadable += d.Count
		case DoubtNewerFormat:
			r.NewerFormat = d.Count
		case DoubtUnopened:
			r.Unopened = true
		case DoubtMoved:
			r.Moved = true
		}
	}
	return r
}

func (v *Vault) publicConflict(c records.Conflict) Conflict {
	return Conflict{Path: c.Path, Field: c.Field, Values: lists.Map(c.Values, v.publicValue), Version: c.Version}
}

// logEntry must be called under the lock.
func (v *Vault) logEntry(o records.Origin, action string) LogEntry {
	e := LogEntry{
		Edit: Edit(o.Rev.String()), Time: recordTime(v.driver.Replica().Timeline.MadeAt(o)),
		Device: v.deviceName(o.Author), DeviceID: o.Author.String(), Action: action,
	}
	if stamped := recordTime(v.driver.Replica().Timeline.MadeBy(o)); stamped.After(e.Time) {
		e.Stamped = stamped
	}
	return e
}
