package demo

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"

	"keystead.example/keystead"
)

const seededRecords, recordsPerFile, seededFileBytes = 3000, 100, 50_000

// ledger is the demo's own account of what the vault must hold.
type ledger struct {
	records      map[string]*expected
	files, edits int
}

type expected struct {
	// fields has the last value that each device gave a field. The demo lets two
	// devices write one field only while they cannot see each other.
	fields map[string]map[string]string
	files  map[string][]byte
}

const imported = "" // in place of a device's name

func site(i int) string { return fmt.Sprintf("sites/example-%04d", i) }

func noise(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.Read(b) // never fails
	return b
}

func (l *ledger) record(path string) *expected {
	if l.records[path] == nil {
		l.records[path] = &expected{map[string]map[string]string{}, map[string][]byte{}}
	}
	return l.records[path]
}

// seed makes up the vault's first contents.
func (l *ledger) seed() []keystead.Entry {
	l.records = map[string]*expected{}
	entries := make([]keystead.Entry, seededRecords)
	for i := range entries {
		e := &entries[i]
		if e.Path = site(i); i >= seededRecords-2 {
			e.Path = []string{"bank", "email"}[i%2]
		}
		e.Fields = map[string]string{"username": fmt.Sprint("user", i), "password": rand.Text(), "url": fmt.Sprintf("https://example-%d.test", i)}
		for field, value := range e.Fields {
			l.record(e.Path).fields[field] = map[string]string{imported: value}
		}
		if i%recordsPerFile == 0 {
			e.Files = []keystead.File{{Name: "scan.jpg", Data: noise(seededFileBytes)}}
			l.record(e.Path).files["scan.jpg"] = e.Files[0].Data
			l.files++
		}
	}
	return entries
}

// set gives a field a new value on one device.
func (l *ledger) set(dev *device, path, field string) error {
	value, r := rand.Text(), l.record(path)
	if r.fields[field] == nil {
		r.fields[field] = map[string]string{}
	}
	delete(r.fields[field], imported)
	r.fields[field][dev.Name] = value
	l.edits++
	_, err := dev.ask(request{Call: "put", Change: keystead.Change{Path: path, Set: map[string]string{field: value}}})
	return err
}

func (l *ledger) attach(dev *device, path, name string, size int) error {
	file := keystead.File{Name: name, Data: noise(size)}
	l.record(path).files[name] = file.Data
	l.files++
	l.edits++
	_, err := dev.ask(request{Call: "attach", Change: keystead.Change{Path: path}, File: file})
	return err
}

// check compares a device's vault with the ledger.
func (l *ledger) check(entries []keystead.Entry, conflicts []keystead.Conflict) error {
	if len(entries) != len(l.records) {
		return fmt.Errorf("it has %d records, and should have %d", len(entries), len(l.records))
	}
	for _, e := range entries {
		want := l.records[e.Path]
		if want == nil || len(e.Fields) != len(want.fields) || len(e.Files) != len(want.files) {
			return fmt.Errorf("%q is not the record that was written", e.Path)
		}
		for field, values := range want.fields {
			offered := []string{e.Fields[field]}
			for _, c := range conflicts {
				for _, v := range c.Values {
					if c.Path == e.Path && c.Field == field && !v.Current {
						offered = append(offered, v.Value)
					}
				}
			}
			for _, value := range values {
				if len(offered) != len(values) || !slices.Contains(offered, value) {
					return fmt.Errorf("the %s of %q is not as it was written", field, e.Path)
				}
			}
		}
		for _, f := range e.Files {
			if !bytes.Equal(f.Data, want.files[f.Name]) {
				return fmt.Errorf("%s of %q is not as it was attached", f.Name, e.Path)
			}
		}
	}
	return nil
}
