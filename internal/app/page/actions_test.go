package page

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/testrun"
)

// bank has the word SECRET in all that must stay hidden.
var bank = keystead.Entry{
	Path:    "bank",
	Fields:  set{"username": "ada", "password": "SECRET now", "notes": "SECRET note", "pin": "SECRET pin", "url": "https://ada:SECRET@bank.example", "raw": "SECRET\xff"},
	History: []keystead.Past{{Time: time.Unix(1e9, 0), Fields: set{"password": "SECRET before"}}},
}

func (a actions) names() []string {
	all := slices.Collect(maps.Keys(a.own))
	for _, row := range a.table {
		all = append(all, row.Name)
	}
	return all
}

func (r *rig) record(path string) (out record) {
	r.Helper()
	r.do("record", object{"path": path, "history": true}, &out)
	return out
}

func TestTheScriptsAndTheServerListTheSameActions(t *testing.T) {
	text, err := os.ReadFile("wire.d.ts")
	_, list, _ := strings.Cut(string(text), "interface Actions")
	var typed []string
	for _, m := range regexp.MustCompile(`(?m)^  "?([a-z-]+)"?: \[`).FindAllStringSubmatch(list, -1) {
		typed = append(typed, m[1])
	}
	served := slices.Concat(plain.names(), guarded.names())
	slices.Sort(typed)
	if slices.Sort(served); !slices.Equal(typed, served) {
		t.Errorf("wire.d.ts has %q (%v),\nand the server %q", typed, err, served)
	}
}

func TestNoOtherOperationCanBeCalled(t *testing.T) {
	t.Parallel()
	r := newRig(t, bank)
	for _, name := range []string{"get", "inspect", "logins", "history", "held", "conflicts", "export-file", "remove-device", "decide", "lease", "nothing"} {
		if l := r.next(r.post(name, "bank", passphrase, "")); !strings.Contains(l.Error.Message, "invalid operation") {
			t.Errorf("%s gave %s %+v", name, l.Result, l.Error)
		}
	}
}

func TestASecretIsSentOnlyWhenItIsRevealed(t *testing.T) {
	t.Parallel()
	r := newRig(t, bank)
	shown := r.do("browse", object{}, nil) + r.do("browse", object{"words": "note"}, nil) + r.do("overview", object{}, nil) +
		r.do("record", object{"path": "bank", "history": true}, nil) + r.do("audit", object{}, nil)
	if strings.Contains(shown, "SECRET") || !strings.Contains(shown, "@bank.example") {
		t.Errorf("unasked, the page was sent %s", shown)
	}
	record := r.record("bank")
	earlier := record.History[slices.IndexFunc(record.History, func(v value) bool { return v.Field == "password" && !v.Current })]
	for want, which := range map[string]secret{`"SECRET now"`: {"bank", record.ID, "password", ""}, `"SECRET before"`: {Path: "bank", Value: earlier.ID}} {
		if got := r.do("reveal", which, nil); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	r.fails("invalid", "copy", secret{"bank", record.ID, "raw", ""})

	r.do("move-version", ops.Versioned{Version: r.record("bank").Version, Name: "old"}, nil)
	r.do("save", keystead.Change{Path: "bank", Set: set{"password": "another account's"}}, nil)
	r.fails("not-found", "copy", secret{"bank", record.ID, "password", ""})
}

func TestInvitingRemovingAndExportingNeedThePassphraseAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, bank)
	file, err := io.ReadAll(r.post("export", object{"format": "json"}, passphrase, "").Body)
	if r.ok(err); !strings.Contains(string(file), "SECRET now") {
		t.Errorf("the export is %s", file)
	}
	for _, name := range append(guarded.names(), "invite", "remove", "overrule-device", "export") {
		for _, wrong := range []string{"", "wrong"} {
			if l := r.next(r.post(name, object{"format": "json"}, wrong, "")); l.Error.Code != "passphrase" {
				t.Errorf("%s with the passphrase %q gave %+v", name, wrong, l)
			}
		}
	}
	r.record("bank") // A slip does not lock.
}

func TestALockedVaultShowsNoRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t, bank)
	which := secret{"bank", r.record("bank").ID, "password", ""}
	r.do("lock", object{}, nil)
	r.awaitPhase("locked")
	r.fails("passphrase", "unlock", "wrong")
	if l := r.next(r.post("export", object{"format": "json"}, passphrase, "")); l.Error.Code != "locked" {
		t.Errorf("an export gave %+v", l)
	}
	for name, input := range (object{"browse": object{}, "review": object{}, "record": object{"path": "bank"}, "reveal": which, "copy": which, "attachment": object{}}) {
		r.fails("locked", name, input)
	}
}

func TestOnlyTheOwnerPutsOffTheLock(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	r := newRig(t, bank)
	const idle = 3 * time.Second
	_, err := daemon.Unlock.Call(r.ctx, r.guest(), daemon.Unlocking{Passphrase: []byte(passphrase), AutoLock: new(idle)})
	r.ok(err)
	time.Sleep(idle / 10)
	touched := time.Now()
	r.do("touch", object{}, nil)
	r.until("the vault locks under a page that keeps itself up to date", func() (locked bool) {
		for name, input := range (object{"overview": object{}, "browse": object{}, "review": object{}, "record": object{"path": "bank", "history": true}}) {
			locked = locked || r.next(r.post(name, input, "", "")).Error.Code == "locked"
		}
		return locked
	})
	if since := time.Since(touched); since < idle {
		t.Errorf("it locked %v after the owner had typed", since)
	}
}

func TestASaveOverwritesNothingUnseen(t *testing.T) {
	t.Parallel()
	r := newRig(t, bank)
	r.fails("exists", "save", keystead.Change{Path: "bank", Set: set{"password": "new"}})
	r.fails("other", "save", keystead.Change{Path: "mail", Set: set{"totp": "not a key!"}})
	seen := r.record("bank").Version
	for _, password := range []string{"SECRET from elsewhere", "SECRET from the page"} {
		r.do("save", keystead.Change{Path: "bank", Set: set{"password": password}, Base: seen}, nil)
	}
	var got review
	if text := r.do("review", object{}, &got); strings.Contains(text, "SECRET") || len(got.Conflicts) != 1 || len(got.Conflicts[0].Values) != 2 {
		t.Errorf("the review is %s", text)
	}
}

func TestARecordThatTakesAPathDoesNotPassForTheOneShown(t *testing.T) {
	t.Parallel()
	r := newRig(t, keystead.Entry{Path: "bank", Fields: set{"password": "x"}, Files: []keystead.File{{Name: "codes", Data: []byte("the first's")}}})
	shown := r.record("bank")
	r.do("move-version", ops.Versioned{Version: shown.Version, Name: "old"}, nil)
	r.do("save", keystead.Change{Path: "bank", Set: set{"totp": "JBSWY3DPEHPK3PXP"}}, nil)
	if l := r.next(r.post("code", shownRecord{"bank", shown.ID}, "", "")); l.Result != nil {
		t.Errorf("a record with no key gave the code %s", l.Result)
	}
	r.do("code", shownRecord{"bank", r.record("bank").ID}, nil)
	if got, err := io.ReadAll(r.post("attachment", object{"path": "bank", "id": shown.ID, "name": "codes"}, "", "").Body); string(got) != "the first's" {
		t.Errorf("the attachment is %q (%v)", got, err)
	}
}

func TestAnExportHasNoFlawThatTheOwnerWasNotToldOf(t *testing.T) {
	t.Parallel()
	r := newRig(t, keystead.Entry{Path: "bank", Fields: set{"password": "x"}})
	var plan ops.ExportedFile
	r.ok(json.Unmarshal(r.next(r.post("export", object{"format": "json", "dry_run": true}, passphrase, "")).Result, &plan))
	seen := r.record("bank").Version
	for _, password := range []string{"one side", "another"} {
		r.do("save", keystead.Change{Path: "bank", Set: set{"password": password}, Base: seen}, nil)
	}
	if l := r.next(r.post("export", object{"format": "json", "warned": append([]string{}, plan.Warnings...)}, passphrase, "")); l.Error.Code != "changed" {
		t.Errorf("with a conflict that came after the preview, the export gave %+v", l)
	}
}

func TestNoVaultIsMadeUntilItsPaperKeyIsWrittenDown(t *testing.T) {
	t.Parallel()
	r := newFolder(t)
	for _, written := range []bool{false, true} {
		making := r.post("create", newDevice{Name: "laptop", Passphrase: passphrase}, "", "")
		reply := object{"question": r.next(making).Step["question"], "yes": written}
		r.do("answer", reply, nil)
		r.fails("not-found", "answer", reply)
		if l := r.next(making); (l.Result != nil) != written {
			t.Fatalf("with the answer %v, got %+v", written, l)
		}
	}
	r.awaitPhase("open")
	r.fails("exists", "create", newDevice{Name: "laptop", Passphrase: passphrase})
}

func TestThePageDoesNotStepInForADaemonThatStops(t *testing.T) {
	t.Parallel()
	r := newFolder(t)
	r.makeVault(bank)
	for range 2 { // as a service that is restarted
		ctx, stop := context.WithCancel(r.ctx)
		ended := make(chan error, 1)
		go func() { ended <- daemon.Run(ctx, r.Daemon, []byte(passphrase)) }()
		r.until("the daemon runs", func() bool { return daemon.Runs(r.ctx, r.Daemon) })
		r.awaitPhase("open")
		r.until("the page has left it to that daemon", func() bool { return r.keeper.absence(daemon.ErrNoDaemon).Phase == "stopped" })
		stop()
		r.ok(<-ended)
		r.awaitPhase("stopped")
	}
	r.do("start", object{}, nil)
	r.awaitPhase("locked")
}

func TestANewTabSeesADaemonThatACommandHasStarted(t *testing.T) {
	t.Parallel()
	r := newFolder(t)
	r.makeVault(bank)
	ended := make(chan error, 1)
	go func() { ended <- daemon.Run(r.ctx, r.Daemon, []byte(passphrase)) }()
	t.Cleanup(func() { r.ok(<-ended) })
	r.until("the server has found the daemon", func() bool { return r.news.Latest().Phase == "open" })
	var first Event
	if r.do("events", 0, &first); first.Phase != "open" {
		t.Errorf("the tab is told %q", first.Phase)
	}
}

func TestASaveDoesNotTakeAnEqualValueAsSeen(t *testing.T) {
	t.Parallel()
	r := newRig(t, bank)
	opened := r.record("bank")
	for _, password := range []string{"between", bank.Fields["password"]} {
		_, err := ops.Put.Call(r.ctx, r.guest(), []keystead.Change{{Path: "bank", Set: set{"password": password}}})
		r.ok(err)
	}
	r.do("save", object{
		"path": "bank", "id": opened.ID, "base": opened.Version, "seen": set{"password": opened.Fields["password"].Mark}, "set": set{"password": "typed"},
	}, nil)
	if got := r.record("bank").Conflicts; len(got) != 1 || got[0] != "password" {
		t.Errorf("the conflicts are %q", got)
	}
}

func TestAFileIsAttachedWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	r := newRig(t, bank)
	for _, contents := range []string{"", strings.Repeat("<p>\n\xff", maxInput/4)} {
		name := ops.FileName{Path: "bank", Name: "page.html"}
		if l := r.next(r.post("attach", ops.Versioned{Version: r.record("bank").Version, Name: name.Name}, "", contents)); l.Result == nil {
			t.Fatalf("%+v", l)
		}
		answer := r.post("attachment", name, "", "")
		if got, err := io.ReadAll(answer.Body); err != nil || string(got) != contents || answer.Header.Get("Content-Type") != "application/octet-stream" {
			t.Errorf("got %d bytes of %d, as %v (%v)", len(got), len(contents), answer.Header, err)
		}
	}
	r.fails("not-found", "attachment", ops.FileName{Path: "bank", Name: "half"})
	c := call{Server: r.server, ctx: r.ctx, client: guest{r.guest(), r.Local}}
	cut := io.MultiReader(strings.NewReader(`{"input":{"version":"`+r.record("bank").Version+`","name":"half"}}`+"\nthe first half"), iotest.ErrReader(io.ErrUnexpectedEOF))
	if _, err := c.run("attach", cut); !errors.Is(err, io.ErrUnexpectedEOF) || len(r.record("bank").Attachments) != 1 {
		t.Errorf("half a file gave %v, and left %v", err, r.record("bank").Attachments)
	}
}

func TestABadRequestIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, body := range []string{"", "\n", `{"input":{"path":"a"}}`, `{"input":{"pth":"a"}}` + "\n", `{"input":{"path":"a","set":{"b":"\ud800"}}}` + "\n"} {
		if l := r.next(r.send(http.MethodPost, "/api/save", strings.NewReader(body), nil)); l.Error.Code != "invalid" {
			t.Errorf("%q gave %+v", body, l)
		}
	}
	if _, _, err := readRequest(strings.NewReader(strings.Repeat(" ", maxInput) + "{}\n")); !errors.Is(err, keystead.ErrInvalid) {
		t.Errorf("a request over the limit gave %v", err)
	}
}

func FuzzReadRequest(f *testing.F) {
	f.Add(`{"input":{"path":"a"},"passphrase":"b"}` + "\nthe\nfile")
	f.Fuzz(func(t *testing.T, body string) {
		if _, file, err := readRequest(strings.NewReader(body)); err == nil {
			_, want, _ := strings.Cut(body, "\n")
			if got, err := io.ReadAll(file); err != nil || string(got) != want {
				t.Errorf("the file is %q (%v), want %q", got, err, want)
			}
		}
	})
}

func logins(n int) (all []keystead.Entry) {
	for i := range n {
		all = append(all, keystead.Entry{Path: fmt.Sprintf("%s/site%05d", []string{"Work", "Home", "Bücher"}[i%3], i), Fields: set{
			"username": fmt.Sprintf("user%d@mail.example", i), "password": fmt.Sprint("password", i),
			"url": fmt.Sprintf("https://www.site%d.example/login", i), "notes": strings.Repeat("Opened with the old card. ", i%4),
		}})
	}
	return all
}

func TestBrowsingGivesAWindowOnAShelf(t *testing.T) {
	t.Parallel()
	all := logins(252)
	all[0].Archived, all[1].Trashed, all[200].Fields["favorite"] = true, true, "true"
	r := newRig(t, append(all,
		keystead.Entry{Path: "gone", Fields: set{"password": "x"}, Trashed: true},
		keystead.Entry{Path: "Work/Old/wallet", Fields: set{"category": "payment_card", "cc_number": "SECRET", "brand": "Visa"}},
		keystead.Entry{Path: "Work 2/user manual", Fields: set{"notes": "SECRET"}},
	)...)
	for in, want := range map[ops.Browsing]string{
		{}:                              "252 80 Bücher/site00200",
		{First: -1}:                     "252 80 Bücher/site00200",
		{First: 1}:                      "252 80 Bücher/site00002",
		{First: 999}:                    "252 80 Bücher/site00173",
		{Words: "bucher user5@"}:        "1 1 Bücher/site00005",
		{Words: "user"}:                 "252 80 Work 2/user manual",
		{Words: "site00000"}:            "1 1 Work/site00000",
		{Words: "visa"}:                 "1 1 Work/Old/wallet",
		{Shelf: "archive"}:              "1 1 Work/site00000",
		{Shelf: "trash", Words: "HOME"}: "1 1 Home/site00001",
		{Words: "site00001"}:            "0 0 ",
		{Shelf: "favorites"}:            "1 1 Bücher/site00200",
		{Shelf: "card"}:                 "1 1 Work/Old/wallet",
		{Shelf: "note"}:                 "1 1 Work 2/user manual",
		{Shelf: "login"}:                "250 80 Bücher/site00200",
		{Folder: "Work/"}:               "84 80 Work/site00003",
	} {
		var out ops.Browsed
		if text := r.do("browse", in, &out); strings.Contains(text, "SECRET") {
			t.Errorf("%+v gave a secret: %s", in, text)
		}
		if got := fmt.Sprint(out.Total, len(out.Rows), " ", append(out.Rows, ops.ListedRow{})[0].Path); got != want {
			t.Errorf("%+v gave %q, want %q", in, got, want)
		}
	}
	var shelved ops.Shelved
	r.do("shelves", object{}, &shelved)
	const want = "{map[:252 archive:1 card:1 favorites:1 login:250 note:1 trash:2] [{Bücher/ 84} {Home/ 83} {Work/ 84} {Work/Old/ 1} {Work 2/ 1}]}"
	if got := fmt.Sprint(shelved); got != want {
		t.Errorf("the shelves are %s, want %s", got, want)
	}
}

func TestOnlyACardsOwnFormUncoversItsFields(t *testing.T) {
	t.Parallel()
	r := newRig(t,
		keystead.Entry{Path: "card", Fields: set{"category": "card", "expYear": "2029", "number": "SECRET", "code": "SECRET", "pin": "SECRET", "city": "SECRET"}},
		keystead.Entry{Path: "login", Fields: set{"password": "SECRET", "expYear": "SECRET"}},
	)
	if text := fmt.Sprint(r.record("card"), r.record("login")); strings.Contains(text, "SECRET") || r.record("card").Fields["expYear"].Text != "2029" {
		t.Errorf("the records show as %s", text)
	}
}

// BenchmarkSearch times a search as the tab asks for it, through HTTP and the daemon's socket.
func BenchmarkSearch(b *testing.B) {
	const records = 30_000
	r := newRig(b, logins(records)...)
	for _, c := range []struct {
		words string
		found int
	}{{"", records}, {"e", records}, {"example", records}, {"bucher", records / 3}, {"site12345", 1}, {"nothing", 0}} {
		b.Run("words="+c.words, func(b *testing.B) {
			var worst time.Duration
			for b.Loop() {
				start, out := time.Now(), ops.Browsed{}
				if r.do("browse", ops.Browsing{Words: c.words}, &out); out.Total != c.found || len(out.Rows) != min(c.found, ops.Window) {
					b.Fatalf("found %d, in %d rows", out.Total, len(out.Rows))
				}
				worst = max(worst, time.Since(start))
			}
			b.ReportMetric(worst.Seconds()*1000, "worst-ms")
		})
	}
}

func TestACopiedCodeIsClearedFromTheClipboard(t *testing.T) {
	r := newRig(t, keystead.Entry{Path: "bank", Fields: set{"totp": "JBSWY3DPEHPK3PXP"}})
	cleared := make(chan string, 2)
	r.server.ClearClipboard = func(text string) time.Duration { cleared <- text; return time.Minute }
	var copied struct{ Code string }
	r.do("code", object{"path": "bank"}, nil)
	r.do("copy-code", object{"path": "bank"}, &copied)
	if len(cleared) != 1 || <-cleared != copied.Code {
		t.Error("the copied code is not cleared, or the shown one is")
	}
}
