package importer

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/exporter"
	"keystead.example/keystead/internal/app/kdbx"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/site"
)

// keepassTree turns the groups of an opened database into entries.
type keepassTree struct {
	*reader
	db       *kdbx.Database
	expander *kdbx.Expander
	// ours says that Keystead made the file, though KeePass may have edited it since.
	ours bool
	// keeMatches has ways to match, by domain.
	keeMatches map[string]string
}

func (r *reader) keepass(db *kdbx.Database) error {
	t := keepassTree{reader: r, db: db, expander: db.Expander(), ours: db.Generator == exporter.KDBXGenerator, keeMatches: keeMatches(db)}
	r.ours = t.ours
	for i := range db.Roots {
		if err := t.group(&db.Roots[i], nil, false, inherited{}.under(&db.Roots[i], false)); err != nil {
			return err
		}
	}
	return nil
}

func (t keepassTree) group(g *kdbx.Group, folder []string, trashed bool, settings inherited) error {
	if len(folder) > maxDepth && !t.ours { // An earlier release made a group of every folder.
		return errTooDeep
	}
	first := len(t.Entries)
	t.leave("tags of groups", g.Tags != "")
	for i := range g.Entries {
		it, err := t.entry(&g.Entries[i], folder, settings)
		if err != nil {
			return err
		}
		it.Trashed = trashed
		if err := t.finish(it); err != nil {
			return err
		}
	}
	bin := t.db.RecycleBin.Hex()
	for i := range g.Groups {
		child := &g.Groups[i]
		below, isBin := append(slices.Clip(folder), child.Name), bin != "" && child.UUID.Hex() == bin
		if isBin {
			below = folder
		}
		t.leave("empty folders", !isBin && len(child.Entries)+len(child.Groups) == 0)
		if err := t.group(child, below, trashed || isBin, settings.under(child, isBin)); err != nil {
			return err
		}
	}
	t.groupNotes(g, t.Entries[first:])
	return nil
}

// groupNotes keeps a group's notes in its first entry, since a folder holds no text.
func (t keepassTree) groupNotes(g *kdbx.Group, entries []keystead.Entry) {
	if g.Notes == "" {
		return
	}
	if len(entries) > 0 && len(g.Notes) <= records.MaxValue {
		name, e := cleanName("notes of "+g.Name), entries[0]
		if _, taken := e.Fields[name]; !taken {
			e.Fields[name] = g.Notes
			t.warn("%q: the notes of its group are kept in the field %q", e.Path, name)
			return
		}
	}
	t.warn("the notes of the group %q have no entry to go with, and are left behind", g.Name)
}

func (t keepassTree) entry(e *kdbx.Entry, folder []string, groups inherited) (*item, error) {
	it := t.fields(e)
	it.folder, it.Source.ID = folder, e.UUID.Hex()
	writtenTitle := it.title
	for _, data := range e.CustomData {
		switch data.Key {
		case exporter.KDBXArchived:
			it.Archived = true
		case exporter.KDBXPath:
			if data.Value == strings.Join(append(slices.Clip(folder), it.title), "/") { // not moved or renamed since
				it.Path = data.Value
			}
		default:
			t.leave("plug-in settings", !isFillSetting(data.Key))
		}
	}
	if err := t.expand(it, e, t.expander, t.ours); err != nil {
		return nil, err
	}
	t.rules(it, e, groups)
	it.Created = it.keepassTime("created", e.Times.CreationTime)
	it.Modified = it.keepassTime("modified", e.Times.LastModificationTime)
	attached := map[kdbx.Blob]bool{}
	for _, a := range e.Attachments {
		data, found, err := t.db.File(a)
		if err != nil {
			return nil, err
		} else if found {
			it.attach(a.Name, data)
		} else {
			it.doubt("the attachment %q is missing from the export", a.Name)
		}
		attached[a.Value] = true
	}
	for i := range e.History {
		old := &e.History[i]
		past := t.fields(old)
		t.rules(past, old, groups)
		if past.folder, past.Path = folder, it.Path; past.title == writtenTitle {
			past.place()
		} else {
			past.add("title", past.title)
		}
		when := past.keepassTime("modified", old.Times.LastModificationTime)
		it.History = append(it.History, keystead.Past{Time: when, Fields: past.Fields})
		for _, a := range old.Attachments {
			if !attached[a.Value] {
				attached[a.Value] = true
				it.doubt("a deleted or replaced version of the attachment %q is left behind", a.Name)
			}
		}
	}
	t.leave("icons", cmp.Or(e.IconID, "0") != "0" || e.CustomIconUUID.Hex() != "")
	t.leave("colours", e.ForegroundColor != "" || e.BackgroundColor != "")
	return it, nil
}

// expire takes the field's name from a custom one, which is then only a note.
func (it *item) expire(when time.Time) {
	note, taken := it.Fields[site.FieldExpires]
	if taken {
		it.store(site.FieldExpires, note)
		it.Fields[site.FieldExpires] = when.Format(time.RFC3339)
	} else {
		it.store(site.FieldExpires, when.Format(time.RFC3339))
	}
}

// keepassTime keeps a time that cannot be read as text, in the field name.
func (it *item) keepassTime(name string, written kdbx.Time) time.Time {
	t, ok := written.Parse()
	if !ok {
		it.doubt("a date cannot be read, so it is kept as text in %q", it.custom(name, string(written)))
	}
	return t
}

// fields reads one version of an entry.
func (t keepassTree) fields(e *kdbx.Entry) *item {
	it := newItem()
	it.ours = t.ours
	var urls, custom []kdbx.Pair
	for _, s := range e.Strings {
		switch name, standard := exporter.KDBXFields[s.Key]; {
		case s.Key == "Title" && it.title == "":
			it.title = s.Value
		case name == "url" && t.ours:
			it.rule(name, s.Value)
		case standard:
			it.common(name, s.Value)
		case strings.HasPrefix(s.Key, exporter.KDBXExtraURL), !t.ours && !s.Protected && furtherURL().MatchString(s.Key):
			urls = append(urls, s)
		case s.Key != "otp":
			custom = append(custom, s)
		}
	}
	it.keepassAddresses(urls)
	it.keepassTOTP(e, t.ours)
	if !t.ours {
		it.closeLogin()
	}
	for _, s := range custom {
		hidden := s.Protected && !t.ours // our export protects every one
		switch name, escaped := strings.CutPrefix(s.Key, exporter.KDBXEscape); {
		case escaped && site.Governs(name, s.Value): // from our export, even if another program has saved that since
			it.store(name, s.Value)
		case site.IsPlugIn(name) && !t.ours:
			it.custom(name+" as exported", s.Value)
		default:
			it.custom(it.typed(name, !hidden, hidden), s.Value)
		}
	}
	it.add("tags", e.Tags)
	if e.Times.Expires.True() {
		if expires := it.keepassTime("expires", e.Times.ExpiryTime); !expires.IsZero() {
			it.expire(expires)
		}
	}
	it.add("url override", e.OverrideURL)
	it.add("auto-type", e.AutoType.DefaultSequence)
	for _, a := range e.AutoType.Associations {
		it.add("auto-type window", strings.TrimSpace(a.Window+"\n"+a.KeystrokeSequence))
	}
	return it
}

// expand gives the title and the fields of it the values that KeePass shows for e, and keeps
// what was written beside them. In our own export, braces are the owner's text; only a
// reference by ID must have been added since, because each export has new IDs.
func (r *reader) expand(it *item, e *kdbx.Entry, x *kdbx.Expander, ours bool) error {
	before := x.Work
	shown := func(name, written string) string {
		if !exporter.KDBXAlters(name, written) {
			return written
		}
		if ours && !strings.Contains(strings.ToUpper(written), "@I:") {
			it.doubt("%q holds what KeePass takes for a placeholder; it is kept as written", name)
			return written
		}
		value, ok := x.Expand(e, written)
		if x.Secret && !records.IsSecret(name) {
			it.doubt("%q holds a KeePass placeholder for a password or a protected field; it is kept as written, "+
				"since Keystead would show the value there", name)
			return written
		}
		if !ok {
			it.doubt("%q holds a KeePass reference or placeholder that cannot be filled in from this file; "+
				"it is kept as written, so copy the value from KeePass", name)
			return written
		}
		it.doubt("%q held a KeePass reference or placeholder, and now holds a copy of its value; what was written is in %q",
			name, it.custom(name+exporter.KDBXWritten, written))
		return value
	}
	it.title = shown("title", it.title)
	for _, name := range slices.Sorted(maps.Keys(it.Fields)) {
		it.Fields[name] = shown(name, it.Fields[name])
		if x.Work-before > r.room {
			break
		}
	}
	return r.spend(x.Work - before)
}
