package page_test

import (
	"reflect"
	"runtime"
	"strings"
	"testing"
)

// each runs independent steps as subtests in one browser, since starting that takes seconds. It stops at the first that fails.
func (s *story) each(steps ...func(*story)) {
	for _, step := range steps {
		name := runtime.FuncForPC(reflect.ValueOf(step).Pointer()).Name()
		outer := s.T
		passed := outer.Run(name[strings.LastIndexByte(name, '.')+1:], func(t *testing.T) {
			s.T, s.laptop.T, s.phone.T = t, t, t
			step(s)
		})
		if s.T, s.laptop.T, s.phone.T = outer, outer, outer; !passed {
			return
		}
	}
}

func (m machine) setField(path, field, value string) {
	m.Helper()
	_, err := m.try(value, "set", path, "--field", field)
	must(m.T, err)
}

func (m machine) prints(want string, args ...string) {
	m.Helper()
	if got, err := m.try("", args...); got != want {
		m.Errorf("%q printed %q, want %q (%v)", args, got, want, err)
	}
}

func (s *story) dialogCloses() {
	s.Helper()
	s.holds(`!document.querySelector("dialog")`)
}

// openNew makes a record on the laptop, and opens it.
func (s *story) openNew(path, field, value string) {
	s.Helper()
	s.laptop.setField(path, field, value)
	s.find(path, path)
}

// openLoginWithNotes makes a record whose editor leaves the notes hidden, as that of a bare note does not.
func (s *story) openLoginWithNotes(path, notes string) {
	s.Helper()
	s.laptop.set(path, "x")
	s.openNew(path, "notes", notes)
}

func (s *story) showNotes() {
	s.Helper()
	s.clickIn(".edited[data-field=notes] button", "Show")
	s.holds(element("label", "Notes") + `.control.value !== ""`)
}

func (s *story) paneShows(heading string) {
	s.Helper()
	s.until("the open record", func() error { return s.Is(`document.querySelector(".record h1")?.textContent`, heading) })
}
