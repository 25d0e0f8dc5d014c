package records_test

import (
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/site"
)

func TestASiteIsAskedAboutASecretThatWasSavedWithoutSightOfIt(t *testing.T) {
	for steps, asksAt := range map[string]string{
		"a url2=y.test,b password=new":                                   "y.test",
		"a url=y.test,b totp=new":                                        "y.test",
		"a url2=y.test,a notes=1,b password=new,b pin=2,meet,a notes=3":  "y.test",
		"a url2=y.test,meet,a url2=,meet,a url2=y.test,b password=new":   "y.test",
		"a url=x.test/login,b password=new":                              "",
		"a url2=y.test,b notes=1":                                        "",
		"a url2=y.test,b password=old":                                   "",
		"a url2=y.test,meet,b password=new":                              "",
		"b password=new,b notes=1,meet,a url2=y.test":                    "",
		"a url2=y.test,b password=new,meet,a url2=y.test":                "",
		"a url2=y.test,b password=new,meet,b password=newer":             "",
		"a notes=1,b password=new,meet,a notes=2,a url2=y.test,b pin=33": "",
	} {
		a, b := saveAndMeet(t, strings.Split("a url=x.test password=old,meet,"+steps, ","))
		moved := recordstest.Moved(t, 3, recordstest.Former(a.State))
		purged := recordstest.NewDevice(t, 5)
		purged.Receive(a.Batches...)
		purged.PurgeHistory("login")
		purged.Compact()
		for i, d := range []*recordstest.Device{a, b, purged, moved, recordstest.Moved(t, 4, recordstest.Former(moved.State))} {
			for _, host := range []string{"x.test", "y.test"} {
				for _, l := range d.Logins(recordstest.Must(site.ParsePage(host))) {
					if l.Crossed != (host == asksAt) {
						t.Errorf("after %s, device %d asks at %s: %v", steps, i, host, l.Crossed)
					}
				}
			}
		}
		moved.Set("login", "password", "saved again")
		moved.Set("login", "totp", "saved again")
		moved.PurgeHistory("login")
		moved.Compact()
		recordstest.Equal(t, steps+": saved again", moved.CrossedAddresses(moved.Lookup("login")), []string(nil))
	}
}

func TestOnePathIsOneRecordOnlyForOneUserAndKind(t *testing.T) {
	type fields = map[string]string
	for _, c := range []struct {
		other   fields
		records int
	}{
		{fields{"username": "ann", "password": "two"}, 1},
		{fields{"email": "ann", "password": "two"}, 1},
		{fields{"username": "bob", "password": "two"}, 2},
		{fields{"password": "two"}, 2},
		{fields{"username": "ann", "category": "card", "number": "4111"}, 2},
	} {
		for _, byForm := range []bool{false, true} {
			a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
			a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "Google", Set: fields{"username": "ann", "password": "one"}}))
			if b.Now += 1000; byForm { // The record has come while a form for a new one was open.
				recordstest.Meet(a, b)
			}
			b.Save(edit.Put(b.State, b.Now, b.Random, edit.Change{Path: "Google", Set: c.other, Base: edit.NoRecord}))
			recordstest.Meet(a, b)
			recordstest.Equal(t, "records", len(a.List(false)), c.records)
			if c.records == 2 {
				a.Want("Google", "username", "ann", "password", "one")
			}
		}
	}
}

func TestAnUndoDoesNotAnswerForACrossedAddress(t *testing.T) {
	a, _ := saveAndMeet(t, []string{"a url=x.test password=old", "meet", "a password=new", "b url2=y.test"})
	a.Undo(a.Set("login", "password", "newer"))
	recordstest.Equal(t, "crossed", a.CrossedAddresses(a.Lookup("login")), []string{"url2"})
}
