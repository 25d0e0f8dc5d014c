package keystead

import (
	"errors"
	"fmt"
	"time"

	"keystead.example/keystead/internal/vault/records"
)

// kindError is an error that is also one of this package's sentinels.
type kindError struct {
	error
	kind error
}

func (e kindError) Unwrap() []error { return []error{e.error, e.kind} }

func publicError(err error) error {
	switch {
	case errors.Is(err, records.ErrNotFound):
		return kindError{err, ErrNotFound}
	case errors.Is(err, records.ErrExists):
		return kindError{err, ErrExists}
	case errors.Is(err, records.ErrChanged):
		return kindError{err, ErrChanged}
	}
	return err
}

// query returns what f reads from the vault's records.
func query[T any](v *Vault, f func(*records.State) (T, error)) (out T, err error) {
	err = v.read(func(s *records.State) (err error) {
		out, err = f(s)
		return err
	})
	return out, publicError(err)
}

// mapped converts a list. The result is never nil, so that it is an array in JSON.
func mapped[A, B any](in []A, f func(A) B) []B {
	out := make([]B, len(in))
	for i, a := range in {
		out[i] = f(a)
	}
	return out
}

func recordTime(ms int64) time.Time { return time.UnixMilli(ms).UTC() }

// listed runs a survey that lists records.
func (v *Vault) listed(begin func(*records.State, func(records.Record) Record) *records.Survey[Record]) ([]Record, error) {
	var survey *records.Survey[Record]
	var localOnly, unchecked func(path string) bool // Each holds for one turn.
	convert := func(r records.Record) Record {
		out := publicRecord(r, localOnly(r.Path))
		out.Unchecked = out.Sync == RecordLocalOnly && unchecked(r.Path)
		return out
	}
	step := stepFunc(func() bool {
		localOnly, unchecked = v.core.Replica.Acks.LocalOnlyTest(), v.core.Replica.Acks.UncheckedTest()
		return survey.Step()
	})
	if err := v.survey(func(s *records.State) []stepper { survey = begin(s, convert); return []stepper{step} }, nil); err != nil {
		return nil, err
	}
	return orEmpty(survey.Result()), nil
}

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
	for _, f := range r.Files {
		out.Attachments = append(out.Attachments, Attachment(f))
	}
	return out
}

func (v *Vault) publicValue(x records.Value) Value {
	device := v.deviceName(x.Writer)
	if x.Earlier != "" {
		device = fmt.Sprintf("%s (via %s)", x.Earlier, v.deviceName(x.Origin.Author))
	}
	return Value{
		ID: x.ID, Path: x.Path, Field: x.Field, Value: x.Value, Unset: x.Unset, Current: x.Current,
		Device: device, DeviceID: x.Writer.String(), Time: recordTime(x.Time), Edit: Edit(x.Origin.Rev.String()),
	}
}

// Get returns the record with this path. It fails with ErrNotFound if there is none or it
// is in the trash, and like every method on records with ErrLocked until Unlock.
func (v *Vault) Get(path string) (Record, error) {
	r, err := v.Inspect(path)
	if r.Trashed {
		return Record{}, unlessShown(publicError(records.InTrash(path)), r)
	}
	return r, err
}

// Inspect is Get for any path that List gives, the trash included.
func (v *Vault) Inspect(path string) (r Record, err error) {
	if v.glance(path, func(s *records.State) { r, err = v.inspect(s, path) }) {
		return r, publicError(err)
	}
	return query(v, func(s *records.State) (Record, error) { return v.inspect(s, path) })
}

func (v *Vault) inspect(s *records.State, path string) (Record, error) {
	found, err := s.Get(path)
	r := v.wholeRecord(s, found)
	if err == nil {
		return r, nil
	}
	if s.HeldAt(path) {
		r.Held = []string{FieldPath}
	}
	return Record{}, unlessShown(err, r)
}

// wholeRecord adds to a record all that bears on whether it is up to date. It must be called under the lock.
func (v *Vault) wholeRecord(s *records.State, found records.Record) Record {
	r, unread := publicRecord(found, v.core.Replica.Acks.IsLocalOnly(found.Path)), v.core.Replica.Reporter.Unread()
	r.Unchecked = r.Sync == RecordLocalOnly && v.core.Replica.Acks.UncheckedTest()(found.Path)
	r.Unreadable, r.AwaitHistory, r.NewerFormat = unread.Unreadable, unread.Absent, unread.Newer
	r.Unopened = v.core.Replica.Boxes.HasUnopened()
	_, _, r.Moved = s.MovedTo()
	return r
}

// unlessShown adds to the error for a missing record that an edit which is not shown may have it.
func unlessShown(err error, r Record) error {
	switch {
	case len(r.Held) > 0:
		return fmt.Errorf("%w, but a held edit has values for it", err)
	case r.Unopened:
		return fmt.Errorf("%w, but this device cannot open what another has left until that has synced again", err)
	case r.Moved:
		return fmt.Errorf("%w, but this device has not followed the move to a new vault", err)
	case r.MayBeOutdated():
		return fmt.Errorf("%w, but this device cannot read %s yet", err, counted(r.Unreadable+r.NewerFormat, "edit"))
	}
	return err
}

// List returns records by path, without fields; all includes trash and archive.
func (v *Vault) List(all bool) ([]Record, error) {
	return v.listed(func(s *records.State, convert func(records.Record) Record) *records.Survey[Record] {
		return records.SurveyList(s, all, convert)
	})
}

// Paths returns the paths of the records that List would, several times sooner.
func (v *Vault) Paths(all bool) ([]string, error) {
	return surveyed(v, func(s *records.State) *records.Survey[string] { return s.SurveyPaths(all) })
}

// Search lists the records outside the trash that hold all the words, whatever their case and
// accents, in their path, an attachment's name or a field other than "password" and "totp".
func (v *Vault) Search(words string) ([]Record, error) {
	return v.listed(func(s *records.State, convert func(records.Record) Record) *records.Survey[Record] {
		return records.SurveySearch(s, words, convert)
	})
}

// SearchPaths returns the paths of the records that Search would, sooner if they are many.
func (v *Vault) SearchPaths(words string) ([]string, error) {
	return surveyed(v, func(s *records.State) *records.Survey[string] { return s.SurveySearchPaths(words) })
}

// History lists a record's values, newest first. All are kept until the record is purged.
func (v *Vault) History(path string) ([]Value, error) {
	return query(v, func(s *records.State) ([]Value, error) {
		values, err := s.History(path)
		return mapped(values, v.publicValue), err
	})
}

// Conflicts lists the fields that have concurrent values, by path.
func (v *Vault) Conflicts() ([]Conflict, error) {
	all, err := surveyed(v, (*records.State).SurveyConflicts)
	return mappedInTurns(v, all, err, v.publicConflict)
}

// ConflictsAt is Conflicts for the record with this path, if there is one, and does not go through the others.
func (v *Vault) ConflictsAt(path string) ([]Conflict, error) {
	return query(v, func(s *records.State) ([]Conflict, error) { return mapped(s.ConflictsAt(path), v.publicConflict), nil })
}

func (v *Vault) publicConflict(c records.Conflict) Conflict {
	return Conflict{Path: c.Path, Field: c.Field, Values: mapped(c.Values, v.publicValue), Version: c.Version}
}

// Held lists the values that are stored but take effect only if they are chosen, such
// as those that a device wrote after it was removed.
func (v *Vault) Held() ([]Value, error) {
	all, err := surveyed(v, (*records.State).SurveyHeld)
	return mappedInTurns(v, all, err, v.publicValue)
}

// Log lists changes, newest first. A limit of 0 means all that are kept. Times are by this device's clock: another
// device's are corrected by its ClockSkew, and are never later than the edit's arrival.
func (v *Vault) Log(limit int) ([]LogEntry, error) {
	all, err := surveyed(v, (*records.State).SurveyLog)
	return mappedInTurns(v, records.LogOf(all, limit), err, func(e records.LogEntry) LogEntry {
		entry := v.logEntry(e.Origin, e.Action)
		entry.Path, entry.Fields = e.Path, e.Fields
		return entry
	})
}

// logEntry must be called under the lock.
func (v *Vault) logEntry(o records.Origin, action string) LogEntry {
	e := LogEntry{
		Edit: Edit(o.Rev.String()), Time: recordTime(v.core.Replica.Timeline.MadeAt(o)),
		Device: v.deviceName(o.Author), DeviceID: o.Author.String(), Action: action,
	}
	if stamped := recordTime(v.core.Replica.Timeline.MadeBy(o)); stamped.After(e.Time) {
		e.Stamped = stamped
	}
	return e
}
