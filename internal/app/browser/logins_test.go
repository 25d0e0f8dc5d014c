package browser

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/autofill"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/page/origin"
	"keystead.example/keystead/internal/app/totp"
)

// wantList checks each entry's login and password. The notice, which has neither, is ":".
func (x *extension) wantList(entries []entry, want ...string) {
	x.Helper()
	var got []string
	for _, e := range entries {
		got = append(got, e.Login+":"+e.Password)
	}
	if !slices.Equal(got, want) {
		x.Fatalf("got %q, want %q", got, want)
	}
}

// wantDoubted checks that no click fills in the bank's login before the owner has seen why it may be wrong.
func (x *extension) wantDoubted(why string) {
	x.Helper()
	entries := x.logins(bank)
	x.wantList(entries, ":", "ada:hunter2")
	if !strings.HasPrefix(entries[1].Name, "["+why+"]") || entries[0].SkipAutoSubmit != "true" {
		x.Errorf("got %+v, want a warning of %q", entries, why)
	}
}

func putOn(r *rig, v *keystead.Vault, path string, fields set) {
	r.Helper()
	_, err := v.Put(keystead.Change{Path: path, Set: fields})
	r.ok(err)
}

// newPair returns a browser on a laptop, and a phone. Both have the bank's login.
func newPair(t *testing.T) (*extension, *keystead.Vault) {
	t.Parallel()
	r := newDevice(t)
	phone := r.pair("phone")
	r.start()
	r.put("bank", bankLogin)
	r.carry(phone)
	return r.approved(), phone
}

func TestNothingGoesToOrComesFromTheLocalPage(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	listener, err := origin.Listen(t.Context())
	r.ok(err)
	r.ok(listener.Close()) // A banner that offers to save can outlast the page.
	own, other := "http://"+listener.Addr().String()+"/", "http://127.0.0.1:8384/"
	r.put("local", set{"url": own, "url2": other, "username": "ada", "password": "hunter2"})
	x := r.approved()
	x.want(x.lookUp(own), 15)
	entries := x.logins(other)
	for _, uuid := range []string{"", entries[0].UUID} {
		if reply := fmt.Sprint(x.save(uuid, own, "", passphrase)); !strings.Contains(reply, "own page") {
			t.Errorf("a save got %s", reply)
		}
	}
	x.wantList(x.logins(other), "ada:hunter2")
	if paths := do(r, ops.Paths, true); len(paths) != 1 {
		t.Errorf("the records are %q", paths)
	}
}

func TestALoginGoesOnlyToItsSite(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("bank", set{"url": "bank.example", "url2": "bücher.example", "email": "ada", "password": "pä\"ss 🔑", "notes": "notes.example", "KPH: pin": "7"})
	r.put("bookmark", set{"url": "bank.example"})
	r.put("old", bankLogin)
	do(r, ops.Archive, ops.Archiving{Path: "old", Archived: true})
	x := r.approved()
	for _, url := range []string{bank, "https://www.bank.example:443/a%", "https://xn--bcher-kva.example"} {
		entries := x.logins(url)
		if x.wantList(entries, "ada:pä\"ss 🔑"); len(entries[0].StringFields) != 1 || entries[0].StringFields[0]["KPH: pin"] != "7" {
			t.Errorf("the further fields are %v", entries[0].StringFields)
		}
	}
	for _, url := range []string{
		"http://bank.example", "https://bank.example:8443", "https://mybank.example", "https://bank.example.other.example",
		"https://bank.example@other.example", "https://notes.example", "file:///bank.example", "about:blank", "",
	} {
		x.want(x.lookUp(url), 15)
	}
}

func TestCodesAreFreshAndOnlyForLoginsThatWereGiven(t *testing.T) {
	x, phone := newPair(t)
	e := x.logins(bank)[0]
	wantCode := func(secret string) {
		t.Helper()
		key, err := totp.Parse(secret)
		x.ok(err)
		before, _ := key.Code(time.Now())
		got := x.want(x.ask("get-totp", fields{"uuid": e.UUID}), 0).TOTP
		if after, _ := key.Code(time.Now()); got != before && got != after || len(e.TOTP) != 6 {
			t.Errorf("got the codes %q and %q, want %q", e.TOTP, got, after)
		}
	}
	wantCode(totpKey)

	other := x.approved()
	other.want(other.ask("get-totp", fields{"uuid": e.UUID}), 6)
	other.want(other.save(e.UUID, bank, "ada", "new"), 6)

	x.put("bank", set{"totp": "MFRGGZDFMZTWQ2LK"})
	wantCode("MFRGGZDFMZTWQ2LK")
	x.put("bank", set{"url": "moved.example"})
	x.want(x.ask("get-totp", fields{"uuid": e.UUID}), 6)
	x.put("bank", set{"url": "bank.example"})

	// A conflict has come since the page was given the login. After a new lookup the owner chooses.
	putOn(x.rig, phone, "bank", set{"totp": "GEZDGNBVGY3TQOJQ"})
	x.carry(phone)
	x.want(x.ask("get-totp", fields{"uuid": e.UUID}), 6)
	for _, e = range x.logins(bank)[1:] {
		if strings.Contains(e.Name, "phone") {
			wantCode("GEZDGNBVGY3TQOJQ")
		} else {
			wantCode("MFRGGZDFMZTWQ2LK")
		}
	}
}

func TestANewLoginReplacesNoRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("work/mail", set{"password": "x"})
	x := r.approved()
	const url = "https://user:pw@Bank.example:8443/reset?token=1"
	for _, password := range []string{"first", "second", "second"} {
		if m := x.want(x.save("", url, "ada/\n", password), 0); m.Error != "success" {
			t.Errorf("the extension would not confirm %+v", m)
		}
	}
	x.want(x.save("", url, "ada", ""), 6)
	x.wantList(x.logins("https://bank.example:8443"), "ada/\n:first", "ada/\n:second")
	if got := do(r, ops.Get, "web/bank.example:8443/ada__").Fields["url"]; got != "https://bank.example:8443" {
		t.Errorf("the address is stored as %q", got)
	}

	top := x.want(x.ask("get-database-groups", fields{}), 0).Groups.Groups[0]
	made := x.want(x.ask("create-new-group", fields{"groupName": "a/b"}), 0)
	for _, group := range []string{top.UUID, top.Children[1].UUID, made.UUID} {
		x.want(x.ask("set-login", fields{"url": "https://c.example", "password": "x", "groupUuid": group}), 0)
	}
	want := []string{"a/b/c.example", "c.example", "web/bank.example:8443/ada__", "web/bank.example:8443/ada__ (2)", "work/c.example", "work/mail"}
	if got := do(r, ops.Paths, true); !slices.Equal(got, want) {
		t.Errorf("the vault has %q", got)
	}
}

func TestAnUpdateChangesOnlyWhatWasTyped(t *testing.T) {
	x, phone := newPair(t)
	uuid := x.logins(bank)[0].UUID
	putOn(x.rig, phone, "bank", set{"username": "lovelace"})
	_, err := phone.Move("bank", "money/bank")
	x.ok(err)
	x.carry(phone)
	x.want(x.save(uuid, "https://www.bank.example/settings", "ada", "new"), 0)
	want := set{"url": "bank.example", "username": "lovelace", "password": "new", "totp": totpKey}
	if got := do(x.rig, ops.Get, "money/bank"); !maps.Equal(got.Fields, want) || len(got.Conflicts) > 0 {
		t.Errorf("the record is %+v", got)
	}
}

func TestAnUpdateNeverOverwritesAnEditThatItsPageDidNotSee(t *testing.T) {
	x, phone := newPair(t)
	uuid := x.logins(bank)[0].UUID
	putOn(x.rig, phone, "bank", set{"password": "from the phone"})
	x.carry(phone)
	x.wantList(x.logins(bank), "ada:from the phone") // in another tab, or the page after the form
	x.want(x.save(uuid, bank, "ada", "from the browser"), 0)
	entries := x.logins(bank)
	x.wantList(entries, ":", "ada:from the browser", "ada:from the phone")

	// Now the owner has seen both, and an update settles it.
	x.want(x.save(entries[0].UUID, bank, "ada", "from the phone"), 6)
	x.want(x.save(entries[2].UUID, bank, "ada", "from the phone"), 0)
	x.wantList(x.logins(bank), "ada:from the phone")
}

func TestEachSideOfAConflictIsAnEntry(t *testing.T) {
	x, phone := newPair(t)
	x.put("bank", set{"notes": "here"})
	putOn(x.rig, phone, "bank", set{"notes": "there"})
	x.carry(phone)
	x.wantList(x.logins(bank), "ada:hunter2")

	x.put("bank", set{"url2": "here.example"})
	putOn(x.rig, phone, "bank", set{"url2": "there.example"})
	x.carry(phone)
	x.wantDoubted("conflict")

	x.put("bank", set{"username": "ann"})
	putOn(x.rig, phone, "bank", set{"username": "bob", "password": "of bob"})
	x.put("bank", set{"password": "of ann"})
	x.carry(phone)
	entries := x.logins(bank)
	slices.SortFunc(entries[1:], func(a, b entry) int { return strings.Compare(a.Login, b.Login) })
	x.wantList(entries, ":", "ann:of ann", "bob:of bob")
	if !strings.HasPrefix(entries[2].Name, "[conflict: phone ") || entries[1].UUID == entries[2].UUID {
		t.Errorf("the owner cannot tell %+v apart", entries)
	}
}

func TestALoginWithAHeldEditIsNotFilledAsSure(t *testing.T) {
	x, phone := newPair(t)
	x.stop()
	tablet := x.pair("tablet")
	x.start()
	putOn(x.rig, phone, "bank", set{"password": "too late"})
	x.carry(phone)
	x.ok(tablet.RemoveDevice("phone"))
	x.carry(tablet)
	x = x.approved()
	x.wantDoubted("held edit")
}

func TestARestoredDeviceFillsNothingAsSure(t *testing.T) {
	x, _ := newPair(t)
	dir, earlier := x.cfg.Options.Dir, t.TempDir()
	x.stop()
	x.ok(os.CopyFS(earlier, os.DirFS(dir)))
	x.start()
	x.put("bank", set{"password": "lost with the disk"})
	x.stop()
	x.ok(os.RemoveAll(dir))
	x.ok(os.CopyFS(dir, os.DirFS(earlier)))
	x.start()
	x = x.approved()
	x.wantDoubted("device restored")
}

func TestEveryDoubtPutsANoticeFirst(t *testing.T) {
	type record = keystead.Record
	doubted := func(reason keystead.DoubtReason) record { return record{Doubts: keystead.Doubts{{Reason: reason}}} }
	for _, c := range []struct {
		record record
		want   string
	}{
		{record{}, ""},
		{record{Conflicts: []string{"notes", "@file/a"}}, ""},
		{record{Conflicts: []string{"password"}}, "conflict"},
		{record{Conflicts: []string{keystead.FieldState}}, "conflict"},
		{doubted(keystead.DoubtHeld), "held edit"},
		{doubted(keystead.DoubtRival), "may be outdated"},
		{doubted(keystead.DoubtNoKey), "may be outdated"},
		{doubted(keystead.DoubtNewerFormat), "may be outdated"},
		{doubted(keystead.DoubtUnopened), "may be outdated"},
		{doubted(keystead.DoubtCopyAhead), "may be outdated"},
		{doubted("of a later release"), "may be outdated"},
		{doubted(keystead.DoubtRestored), "device restored"},
		{doubted(keystead.DoubtJoining), "device still joining"},
		{doubted(keystead.DoubtUnpaired), "device not paired"},
		{doubted(keystead.DoubtBehind), "device is behind"},
	} {
		c.record.Fields = bankLogin
		entries := entriesOf(autofill.OffersOf(c.record), time.Now())
		sure := len(entries) == 1 && entries[0].Name == ""
		warned := len(entries) == 2 && entries[0].Password == "" && entries[1].Name == "["+c.want+"] "
		if sure != (c.want == "") || warned == sure {
			t.Errorf("want %q, got %+v", c.want, entries)
		}
	}
}

func TestWhatCannotBeSentIsLeftOutWithANotice(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("binary", set{"url": "binary.example", "password": "\xff"})
	for i := range 4 {
		r.put(fmt.Sprint(i), set{"url": "bank.example", "password": strings.Repeat("x", 250_000)})
	}
	x := r.approved()
	x.wantList(x.logins("https://binary.example"), ":")
	if entries := x.logins(bank); len(entries) != 4 || entries[0].UUID != noticeUUID {
		t.Errorf("got %d entries", len(entries))
	}
}

// BenchmarkLookup times the extension's request to its reply, through the host and the daemon, with 30,000 records.
func BenchmarkLookup(b *testing.B) {
	r := newDevice(b)
	phone := r.pair("phone")
	r.start()
	entries := make([]keystead.Entry, 30_000)
	for i := range entries {
		entries[i] = keystead.Entry{Path: fmt.Sprint("web/", i), Fields: set{
			"username": "ann", "password": fmt.Sprint(i), "url": fmt.Sprintf("https://site-%d.example/login", i),
		}}
	}
	do(r, ops.Import, ops.Importing{Entries: entries})
	r.carry(phone)
	r.put("web/0", set{"password": "here"})
	putOn(r, phone, "web/0", set{"password": "there"})
	r.carry(phone)
	extension := r.approved()
	run := func(name string, site func(i int) int, want int, before func(i int)) {
		b.Run(name, func(b *testing.B) {
			var slowest time.Duration
			for i := 0; b.Loop(); i++ {
				b.StopTimer()
				before(i)
				b.StartTimer()
				start := time.Now()
				if got := extension.lookUp(fmt.Sprintf("https://www.site-%d.example/", site(i))); len(got.Entries) != want {
					b.Fatalf("got %+v", got)
				}
				slowest = max(slowest, time.Since(start))
			}
			b.ReportMetric(slowest.Seconds()*1000, "slowest-ms")
		})
	}
	spread := func(i int) int { return 1 + i*7919%(len(entries)-1) }
	run("after an unlock", spread, 1, func(int) {
		do(r, daemon.Lock, ops.None{})
		r.unlock(0)
	})
	run("after an edit", spread, 1, func(i int) { r.put("web/1", set{"password": fmt.Sprint("edit ", i)}) })
	run("later", spread, 1, func(int) {})
	run("a conflict", func(int) int { return 0 }, 3, func(int) {})
}

func TestAnUpdateReplacesThePagesOwnEarlierOne(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("bank", bankLogin)
	x := r.approved()
	uuid := x.logins(bank)[0].UUID
	for _, typed := range [][2]string{{"ada", "mistyped"}, {"ann", "second"}, {"", "third"}, {"ada", "hunter2"}} {
		x.want(x.save(uuid, bank, typed[0], typed[1]), 0)
		if got := do(r, ops.Get, "bank"); got.Fields["password"] != typed[1] || got.Fields["username"] != cmp.Or(typed[0], "ann") || len(got.Conflicts) > 0 {
			t.Fatalf("after %v, the record is %+v", typed, got)
		}
	}
	r.put("bank", set{"password": "unseen"})
	for _, password := range []string{"fourth", "fifth"} {
		x.want(x.save(uuid, bank, "ada", password), 0)
	}
	if !slices.ContainsFunc(x.logins(bank), func(e entry) bool { return e.Password == "unseen" }) {
		t.Error("an edit that the page has not seen was replaced")
	}
}

func TestASecondUpdateLeavesANameThatThePageHasNotSeen(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("bank", bankLogin)
	x := r.approved()
	uuid := x.logins(bank)[0].UUID
	r.put("bank", set{"username": "lovelace"})
	x.want(x.save(uuid, bank, "ada", "second"), 0)
	x.want(x.save(uuid, bank, "ann", "third"), 0)
	if !slices.Contains(do(r, ops.Get, "bank").Conflicts, "username") {
		t.Error("the name was replaced")
	}
}

func TestAnUpdateOfARecordThatIsNotThePagesBecomesANewLogin(t *testing.T) {
	t.Parallel()
	const other = "https://other.example"
	for name, c := range map[string]struct {
		meanwhile func(*rig)
		page      string
	}{
		"purged":       {func(r *rig) { do(r, ops.Purge, []string{"bank"}) }, bank},
		"archived":     {func(r *rig) { do(r, ops.Archive, ops.Archiving{Path: "bank", Archived: true}) }, bank},
		"moved":        {func(r *rig) { r.put("bank", set{"url": "moved.example"}) }, bank},
		"another site": {func(*rig) {}, other},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.put("bank", bankLogin)
			x := r.approved()
			uuid := x.logins(bank)[0].UUID
			c.meanwhile(r)
			x.want(x.save(uuid, c.page, "ada", "new"), 0)
			entries := x.logins(c.page)
			if x.wantList(entries, "ada:new"); !strings.HasPrefix(entries[0].Name, "web/") {
				t.Errorf("it was saved in %q", entries[0].Name)
			}
		})
	}
}

func TestAnUpdateSavesItsPasswordAlsoIfThePageWasGivenIt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("bank", bankLogin)
	x := r.approved()
	uuid := x.logins(bank)[0].UUID
	r.put("bank", set{"password": "later"})
	x.want(x.save(uuid, bank, "ann", "hunter2"), 0)
	entries := x.logins(bank)
	slices.SortFunc(entries, func(a, b entry) int { return strings.Compare(a.Password, b.Password) })
	x.wantList(entries, ":", "ann:hunter2", "ada:later")
}

func TestTwoSitesThatShareARecordKeepTheirOwnLogins(t *testing.T) {
	x, phone := newPair(t)
	const plain, safe = "http://router.example", "https://router.example:8443"
	x.put("router", set{"url": safe, "username": "admin", "password": "safe"})
	putOn(x.rig, phone, "router", set{"url": plain, "username": "admin", "password": "plain"})
	x.carry(phone)
	x.wantList(x.logins(safe), ":", "admin:safe")
	entries := x.logins(plain)
	x.wantList(entries, ":", "admin:plain")

	x.want(x.save(entries[1].UUID, plain, "admin", "next"), 0)
	x.wantList(x.logins(safe), ":", "admin:safe")
	if got := do(x.rig, ops.Get, "web/http/router.example/admin").Fields["password"]; got != "next" {
		t.Errorf("the update saved %q", got)
	}
}

func TestAnUpdateKeepsItsNameIfTheRecordHasBecomeAnotherLogin(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("bank", bankLogin)
	x := r.approved()
	uuid := x.logins(bank)[0].UUID
	r.put("bank", set{"username": "bob", "password": "of bob"})
	x.want(x.save(uuid, bank, "ada", "new"), 0)
	x.wantList(x.logins(bank), ":", "ada:new", "bob:of bob")
	if got := do(r, ops.Get, "bank").Conflicts; !slices.Contains(got, "username") {
		t.Errorf("the conflicts are %q", got)
	}
}

func TestAPageCanGoBackToTheNameThatItWasGiven(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("bank", bankLogin)
	x := r.approved()
	uuid := x.logins(bank)[0].UUID
	x.want(x.save(uuid, bank, "bob", "hunter2"), 0)
	x.wantList(x.logins(bank), "bob:hunter2") // in another tab
	x.want(x.save(uuid, bank, "ada", "hunter2"), 0)
	x.wantList(x.logins(bank), "ada:hunter2")
}

func TestHalfASurrogatePairIsNotSavedAsAnotherCharacter(t *testing.T) {
	t.Parallel()
	x := newRig(t).approved()
	x.want(x.ask("set-login", fields{"url": bank, "password": json.RawMessage(`"a\ud83d"`)}), codeDenied)
	x.want(x.lookUp(bank), errNoLogins.code)
}

func TestAnUpdateFindsARecordThatHasBeenMergedWithItsTwin(t *testing.T) {
	x, phone := newPair(t)
	// The merged record has the lower of two random IDs, so go on until that has been the phone's.
	for n, changed := 0, false; !changed; n++ {
		path := fmt.Sprintf("twin%d.example", n)
		login := set{"url": path, "username": "ann", "password": "old"}
		x.put(path, login)
		putOn(x.rig, phone, path, login)
		id, uuid := do(x.rig, ops.Get, path).ID, x.logins("https://" + path)[0].UUID
		x.carry(phone)
		changed = do(x.rig, ops.Get, path).ID != id
		x.want(x.save(uuid, "https://"+path, "ann", "new"), 0)
		if got := do(x.rig, ops.Get, path).Fields["password"]; got != "new" {
			t.Fatalf("%s has the password %q", path, got)
		}
	}
}
