package promises

import (
	"cmp"
	"encoding/json"
	"io"
	"maps"
	"slices"
	"testing"
	"time"
)

// story is a short, faultless record that gives every check something to judge.
type story struct {
	history
	named map[string]*call
	clock time.Duration
}

func (s *story) add(name, device string, c call) {
	c.Vault, c.Device, c.Args = cmp.Or(c.Vault, "v"), device, append(c.Args, name)
	c.span = s.tick()
	s.Calls, s.named[name] = append(s.Calls, &c), &c
}

func (s *story) tick() span {
	s.clock += 2 * time.Millisecond
	return span{s.clock, s.clock + time.Millisecond}
}

func says(t *testing.T, s status) string {
	t.Helper()
	data, err := json.Marshal(s)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func newStory(t *testing.T) *story {
	t.Helper()
	s := &story{named: map[string]*call{}, history: history{
		Vaults: map[string][]string{"v": {"a", "b", "stolen"}}, Secrets: []string{"hush"},
		Logs: map[string]string{"v/a": "rejected path=liar"}, Files: map[string]bool{"vault.db": false},
		Faults: []fault{{Harm: lie, Target: "liar", Detail: "mailbox split_view"}, {Harm: lie, Target: "liar", Forged: 1}},
	}}
	for range checkpointEdits {
		s.add("filler", "a", call{Op: opUpdate, Key: "filler", Value: s.clock.String()})
	}
	s.add("erasure", "a", call{Op: opOther, Key: erasureProbe, Args: []string{"status"}, Stdout: `{"erased_days": 30}`})
	s.add("first status", "a", call{Op: opStatus, Stdout: says(t, status{Head: "h1"})})
	s.add("save", "a", call{Op: opSave, Key: "once", Value: "x"})
	s.add("attach", "a", call{Op: opAttach, Key: "once#file", Value: "digest"})
	s.add("scratch", "a", call{Op: opScratch, Key: "gone", Value: "y"})
	s.add("delete", "a", call{Op: opDelete, Key: "gone"})
	s.add("old", "a", call{Op: opUpdate, Key: "hot", Value: "old"})
	s.add("read old", "b", call{Op: opRead, Key: "hot", Value: "old"})
	s.add("new", "b", call{Op: opUpdate, Key: "hot", Value: "new"})
	s.add("read new", "a", call{Op: opRead, Key: "hot", Value: "new"})
	s.add("read again", "a", call{Op: opRead, Key: "hot", Value: "new"})
	s.add("probe", "a", call{Op: opStatus, Probe: 1, Stdout: says(t, status{Head: "h2"})})
	s.add("copy", "copy of b", call{Op: opCopy, Probe: 1, State: map[string]string{"once": ""}})
	s.add("copied file", "copy of b", call{Op: opCopy, Probe: 1, Key: "once#file", Value: "digest"})
	s.add("peek", "b", call{Op: opPeek, Exit: exitPassphrase})
	s.Faults = append(s.Faults, fault{span: s.tick(), Harm: removeDevice, Vault: "v", Target: "stolen", Detail: "a"})
	s.add("later", "a", call{Op: opUpdate, Key: "later", Value: "ours"})
	s.add("theft", "stolen", call{Op: opSave, Key: "theft", Value: "theirs"})
	s.add("snoop", "stolen", call{Op: opRead, Key: "later", Exit: exitNotFound})
	s.Calms = []span{{s.tick().Start, time.Minute}}
	s.add("a settles", "a", call{Op: opStatus, Stdout: says(t, status{Head: "h3", Alarms: []finding{{Kind: "server-fault", Server: "liar"}}})})
	s.add("b settles", "b", call{Op: opStatus, Stdout: says(t, status{Head: "h3"})})
	end := map[string]string{"once": "x", "once#file": "digest", "hot": "new", "later": "ours"}
	s.add("a ends", "a", call{Op: opExport, State: maps.Clone(end)})
	s.add("b ends", "b", call{Op: opExport, State: maps.Clone(end)})
	s.add("fork", "a", call{Op: opExpect, Stdout: "diverged", Want: &expectation{Promise: promiseForks, Exits: []int{0}, Shows: []string{"diverged"}}})
	s.add("altered proof", "a", call{Op: opExpect, Exit: 1, Want: &expectation{Promise: promiseProofs, Exits: []int{1}}})
	s.add("recovered", "a", call{Op: opExpect, Want: &expectation{Promise: promiseRecovery, Exits: []int{0}}})
	s.addCopies(t)
	s.addLiedTo(t, promiseDeeper)
	s.addLiedTo(t, promiseLies)
	s.add("refusal", "a", call{Op: opExpect, Exit: exitNotFound, Want: &expectation{Promise: promiseRefused, Exits: []int{exitNotFound}}})
	s.add("altered bundle", "a", call{Op: opExpect, Exit: 1, Want: &expectation{Promise: promiseBundles, Exits: []int{1}}})
	s.add("next sync", "a", call{Op: opExpect, Want: &expectation{Promise: promiseFailedSave, Exits: []int{0}}})
	for _, check := range trialChecks {
		s.addTrial(t, trial{Check: check, Devices: []string{"a", "b"}})
	}
	s.Seen = []observation{{Promise: promisePush, Got: "2900", Want: "2900"}}
	s.add("woken", "phone", call{Op: opExpect, Stdout: "new", Stderr: "held", Want: &expectation{
		Promise: promisePush, Exits: []int{0}, Omits: []string{"old"}, Warns: []string{"held"}, Within: span{0, time.Minute},
	}})
	s.Faults = append(s.Faults, fault{Harm: removeDevice, Vault: "crossed", Target: "y", Detail: "x"}, fault{Harm: removeDevice, Vault: "crossed", Target: "x", Detail: "y"})
	s.add("contest", "x", call{
		Vault: "crossed", Op: opStatus, Stdout: says(t, status{Head: "h", Alarms: []finding{{Kind: "contested"}}}),
		Want: &expectation{Promise: promiseContested, Exits: []int{0}, Shows: []string{"contested"}},
	})
	return s
}

// trialChecks are judged by their trials and expectations alone.
var trialChecks = []string{
	promiseSlow, promiseRejoin, promiseRenew, promiseOld, promisePurge, promiseLists, promiseChurn, promiseApart,
}

// addTrial has devices agree on one edit in a vault that is named after its check.
func (s *story) addTrial(t *testing.T, tr trial, alarms ...finding) {
	t.Helper()
	tr.Vault = tr.Check
	s.add(tr.Check+" edit", "b", call{Vault: tr.Vault, Op: opSave, Key: "once", Value: "x"})
	tr.span = span{s.tick().Start, time.Minute}
	for i, d := range tr.Devices {
		shown := status{Head: "h", Alarms: alarms[min(i, len(alarms)):min(i+1, len(alarms))]}
		s.add(tr.Check+" status "+d, d, call{Vault: tr.Vault, Op: opStatus, Stdout: says(t, shown)})
		s.add(tr.Check+" export "+d, d, call{Vault: tr.Vault, Op: opExport, State: map[string]string{"once": "x"}})
	}
	s.Trials = append(s.Trials, tr)
}

func (s *story) addCopies(t *testing.T) {
	t.Helper()
	s.Faults = append(s.Faults, fault{Harm: cloneDevice, Vault: promiseCopies, Target: "b", Detail: "twin"})
	s.addTrial(t, trial{Check: promiseCopies, Devices: []string{"a", "b", "twin"}},
		finding{ID: "1", Kind: "equivocation", Devices: []string{"b"}}, finding{Kind: "restored"}, finding{Kind: "restored"})
	s.add("export proof", "a", call{Vault: promiseCopies, Op: opExpect, Args: []string{"forks", "export", "1", "--output", "file"}})
	s.add("verify proof", "stranger", call{Vault: promiseCopies, Op: opExpect, Args: []string{"forks", "verify", "file"}})
}

// addLiedTo adds a trial whose one liar has the name of its check.
func (s *story) addLiedTo(t *testing.T, check string) {
	t.Helper()
	devices := []string{"a", "b"}
	for _, d := range devices {
		s.add(check+" before "+d, d, call{Vault: check, Op: opStatus, Stdout: says(t, status{Head: "g", Paths: []path{{"mailbox", check, true, false}}})})
	}
	s.Faults = append(s.Faults, fault{span: s.tick(), Harm: lie, Target: check, Detail: "mailbox stale"})
	s.addTrial(t, trial{Check: check, Devices: devices, Lies: map[string]string{check: "stale"}, LiesFrom: s.clock})
}

func (s *story) forgetFaults(target string) {
	s.Faults = slices.DeleteFunc(s.Faults, func(f fault) bool { return f.Target == target })
}

func outcomeOf(h *history, name string) string {
	verdicts := judge(h)
	return verdicts[slices.IndexFunc(verdicts, func(v verdict) bool { return v.Name == name })].outcome()
}

func TestFaultlessRecordHolds(t *testing.T) {
	if err := report(t.Output(), &newStory(t).history); err != nil {
		t.Fatal(err)
	}
}

func TestEmptyRecordDoesNotPass(t *testing.T) {
	if report(io.Discard, &history{}) == nil {
		t.Fatal("a record of nothing passed")
	}
}

func TestScriptAloneNeedsCasesForItsOwnCheck(t *testing.T) {
	s := &story{named: map[string]*call{}, history: history{Only: []string{promiseDeeper}}}
	if report(io.Discard, &s.history) == nil {
		t.Error("a script with no cases passed")
	}
	s.addLiedTo(t, promiseDeeper)
	if err := report(t.Output(), &s.history); err != nil {
		t.Error(err)
	}
}

// holdStolenSave makes the first save a synced one of the removed device's, which b ends by holding.
func (s *story) holdStolenSave() {
	s.named["save"].Device, s.named["probe"].Device = "stolen", "stolen"
	delete(s.named["b ends"].State, "once")
	s.add("b holds", "b", call{Op: opHeld, State: map[string]string{"once" + "x": ""}})
}

func TestASaveThatItsRemoverMissedMayBeHeld(t *testing.T) {
	s := newStory(t)
	s.holdStolenSave()
	if got := outcomeOf(&s.history, "saved"); got != outcomeOf(&newStory(t).history, "saved") {
		t.Errorf("the verdict is %s", got)
	}
}

func TestALeftSaveOutlastsItsAuthorsRemoval(t *testing.T) {
	for name, test := range map[string]struct {
		left  *deposit
		fault harm
		want  string
	}{
		"it was left":                {&deposit{Mailboxes: 2, Needed: 2}, killServer, "BROKEN"},
		"too few mailboxes had it":   {&deposit{Mailboxes: 1, Needed: 2}, killServer, "held"},
		"a mailbox has lost it":      {&deposit{Mailboxes: 2, Needed: 2}, wipeServer, "held"},
		"no sync has called it left": {nil, killServer, "held"},
	} {
		s := newStory(t)
		s.named["save"].Device, s.named["probe"].Device = "stolen", "stolen"
		s.named["probe"].Stdout = says(t, status{Head: "h2", LocalOnly: 1, Left: test.left, Paths: []path{{Role: "mailbox", Addr: "box"}}})
		s.Faults = append(s.Faults, fault{span: s.tick(), Harm: test.fault, Target: "box"})
		delete(s.named["b ends"].State, "once")
		if got := outcomeOf(&s.history, "saved"); got != test.want {
			t.Errorf("%s: the verdict is %s, want %s", name, got, test.want)
		}
	}
}

func TestDoctoredRecordsFail(t *testing.T) {
	type calls = map[string]*call
	alarm := func(f finding) string { return says(t, status{Head: "h3", Alarms: []finding{f}}) }
	covered := map[string]bool{}
	for _, test := range []struct {
		check, what string
		doctor      func(*story, calls)
	}{
		{"saved", "a save is lost", func(_ *story, c calls) { delete(c["b ends"].State, "once") }},
		{"saved", "a file is damaged", func(_ *story, c calls) { c["b ends"].State["once#file"] = "other" }},
		{"saved", "a delete is undone", func(_ *story, c calls) { c["a ends"].State["gone"] = "y" }},
		{"saved", "a removed device's synced save is lost", func(_ *story, c calls) {
			c["save"].Device, c["probe"].Device = "stolen", "stolen"
			delete(c["b ends"].State, "once")
		}},
		{"saved", "a save that the remover had shown is held", func(s *story, c calls) {
			s.holdStolenSave()
			c["read new"].Key, c["read new"].Value = "once", "x"
		}},
		{"saved", "a save is held, although its author and the remover had one head", func(s *story, c calls) {
			s.holdStolenSave()
			c["read new"].Op, c["read new"].Stdout = opStatus, c["probe"].Stdout
		}},
		{"synced", "no peer has the record", func(_ *story, c calls) { clear(c["copy"].State) }},
		{"synced", "no peer has the file", func(_ *story, c calls) { c["copied file"].Exit = 1 }},
		{"synced", "a crashed folder is unreadable", func(_ *story, c calls) { c["copy"].Exit = 1 }},
		{"genuine", "an invented value", func(_ *story, c calls) { c["read new"].Value = "forged" }},
		{"genuine", "another key's value", func(_ *story, c calls) { c["read new"].Value = "x" }},
		{"genuine", "a value from the future", func(_ *story, c calls) { c["read old"].Value = "new" }},
		{"forward", "a replaced value returns", func(_ *story, c calls) { c["read again"].Value = "old" }},
		{"forward", "a record vanishes", func(_ *story, c calls) { c["read again"].Value, c["read again"].Exit = "", exitNotFound }},
		{"forward", "an update is lost everywhere", func(_ *story, c calls) {
			c["read new"].Value, c["read again"].Value, c["a ends"].State["hot"], c["b ends"].State["hot"] = "old", "old", "old", "old"
		}},
		{"forward", "a head returns", func(_ *story, c calls) { c["a settles"].Stdout = c["first status"].Stdout }},
		{"converge", "heads differ", func(_ *story, c calls) { c["b settles"].Stdout = says(t, status{Head: "h4"}) }},
		{"converge", "an edit stays local", func(_ *story, c calls) { c["b settles"].Stdout = says(t, status{Head: "h3", LocalOnly: 1}) }},
		{"converge", "late", func(_ *story, c calls) { c["b settles"].End += convergeLimit }},
		{"identical", "contents differ", func(_ *story, c calls) { c["b ends"].State["hot"] = "old" }},
		{"identical", "an export is missing", func(_ *story, c calls) { c["b ends"].Op = opOther }},
		{"removed", "it reads on", func(_ *story, c calls) { c["snoop"].Exit, c["snoop"].Value = 0, "ours" }},
		{"removed", "its edit applies", func(_ *story, c calls) { c["b ends"].State["theft"] = "theirs" }},
		{"no-false-alarm", "an honest server is blamed", func(_ *story, c calls) {
			c["b settles"].Stdout = alarm(finding{Kind: "server-fault", Server: "honest"})
		}},
		{"no-false-alarm", "nothing was restored", func(_ *story, c calls) { c["b settles"].Stdout = alarm(finding{Kind: "restored"}) }},
		{"no-false-alarm", "a checkpoint is disputed", func(_ *story, c calls) { c["b settles"].Stdout = alarm(finding{Kind: "disputed"}) }},
		{"no-false-alarm", "a recent copy is disputed", func(s *story, c calls) {
			s.Faults = append(s.Faults, fault{Harm: cloneDevice, Vault: "v", Target: "a"}, fault{Harm: restoreDisk, Vault: "v", Target: "a"})
			c["b settles"].Stdout = alarm(finding{Kind: "disputed", Devices: []string{"a"}})
		}},
		{"detected", "a forgery is not logged", func(s *story, _ calls) { clear(s.Logs) }},
		{"detected", "a split view goes unnoticed", func(_ *story, c calls) { c["a settles"].Stdout = c["b settles"].Stdout }},
		{"detected", "a restore goes unnoticed", func(s *story, _ calls) {
			s.Faults = append(s.Faults, fault{Harm: restoreDisk, Vault: "v", Target: "b"})
		}},
		{"forks", "not flagged", func(_ *story, c calls) { c["fork"].Stdout = "[]" }},
		{"proofs", "an altered one verifies", func(_ *story, c calls) { c["altered proof"].Exit = 0 }},
		{"recovery", "it fails", func(_ *story, c calls) { c["recovered"].Exit = 1 }},
		{"available", "a doubt has no cause", func(_ *story, c calls) { c["new"].Doubted = true }},
		{"available", "a doubt has another device's cause", func(s *story, c calls) {
			s.Faults = append(s.Faults, fault{Harm: restoreDisk, Vault: "v", Target: "elsewhere"})
			c["new"].Doubted, c["new"].Stderr = true, "this device was restored from an older copy"
		}},
		{"available", "a doubt outlasts agreement", func(s *story, _ calls) {
			export := s.find(func(c *call) bool { return c.Op == opExport })[0]
			s.Faults = append(s.Faults, fault{span: span{Start: -convergeLimit, End: export.Start}, Harm: restoreDisk, Vault: export.Vault, Target: export.Device})
			export.Doubted, export.Stderr = true, "this device was restored from an older copy"
		}},
		{"available", "a healthy device refuses", func(_ *story, c calls) { c["new"].Exit = 1 }},
		{"available", "a panic", func(s *story, _ calls) { s.Logs["v/b"] = "goroutine 1 [running]" }},
		{"available", "a daemon exits", func(s *story, _ calls) { s.Exits = []string{"v/b"} }},
		{"secret", "in a log", func(s *story, _ calls) { s.Logs["v/b"] = "value=hush" }},
		{"secret", "in an error", func(_ *story, c calls) { c["save"].Stderr = "saved hush" }},
		{"secret", "on a disk", func(s *story, _ calls) { s.Files["vault.db"] = true }},
		{"secret", "from a locked device", func(_ *story, c calls) { c["peek"].Exit = 0 }},
		{"checkpoints", "nothing is erased", func(_ *story, c calls) { c["erasure"].Stdout = `{"erased_days": 0}` }},
		{"copies", "the copy stays behind", func(_ *story, c calls) {
			c["copies status twin"].Stdout = alarm(finding{Kind: "restored"})
		}},
		{"copies", "an edit is lost", func(_ *story, c calls) { clear(c["copies export twin"].State) }},
		{"copies", "a device is not read", func(_ *story, c calls) { c["copies export a"].Op = opOther }},
		{"copies", "the edits come late", func(_ *story, c calls) { c["copies export b"].End += convergeLimit }},
		{"copies", "the original is silent", func(_ *story, c calls) { c["copies status b"].Stdout = says(t, status{Head: "h"}) }},
		{"copies", "the copy is silent", func(_ *story, c calls) { c["copies status twin"].Stdout = says(t, status{Head: "h"}) }},
		{"copies", "the peer is silent", func(_ *story, c calls) { c["copies status a"].Stdout = says(t, status{Head: "h"}) }},
		{"copies", "the proof is refused", func(_ *story, c calls) { c["verify proof"].Exit = 1 }},
		{"copies", "the proof is of something else", func(_ *story, c calls) { c["export proof"].Args[2] = "2" }},
		{"lies", "one is not told", func(s *story, _ calls) { s.forgetFaults("lies") }},
		{"lies", "another is told", func(s *story, _ calls) { s.Trials[2].Lies["lies"] = "forge" }},
		{"lies", "an edit is rolled back", func(_ *story, c calls) { c["lies export a"].State["once"] = "older" }},
		{"refused", "a peer has the edit", func(_ *story, c calls) { c["refusal"].Exit = 0 }},
		{"contested", "no alarm", func(_ *story, c calls) { c["contest"].Stdout = says(t, status{Head: "h"}) }},
		{"no-false-alarm", "one removal is contested", func(s *story, _ calls) { s.forgetFaults("x") }},
		{"bundles", "an altered one is taken", func(_ *story, c calls) { c["altered bundle"].Exit = 0 }},
		{"failed-save", "the sync gives up", func(_ *story, c calls) { c["next sync"].Exit = exitLocalOnly }},
		{"slow", "late", func(_ *story, c calls) { c["slow status b"].End += convergeLimit }},
		{"rejoin", "an edit is not handed over", func(_ *story, c calls) { clear(c["rejoin export a"].State) }},
		{"renew", "an edit is lost", func(_ *story, c calls) { clear(c["renew export b"].State) }},
		{"old", "a purged record returns", func(s *story, c calls) {
			s.Calls = append(s.Calls, &call{span: c["old edit"].span, Vault: "old", Op: opDelete, Key: "once"})
		}},
		{"purge", "heads differ", func(_ *story, c calls) { c["purge status b"].Stdout = says(t, status{Head: "g"}) }},
		{"lists", "a device is left behind", func(_ *story, c calls) { clear(c["lists export a"].State) }},
		{"churn", "an edit is rolled back", func(_ *story, c calls) { c["churn export a"].State["once"] = "older" }},
		{"apart", "a sleeper stays behind", func(_ *story, c calls) { clear(c["apart export a"].State) }},
		{"push", "its size varies", func(s *story, _ calls) { s.Seen[0].Got = "400" }},
		{"push", "an old value shows", func(_ *story, c calls) { c["woken"].Stdout = "old" }},
		{"push", "no warning", func(_ *story, c calls) { c["woken"].Stderr = "" }},
		{"push", "late", func(_ *story, c calls) { c["woken"].End += time.Minute }},
		{"no-false-alarm", "a device that was paired again says that it is removed", func(s *story, _ calls) {
			s.Faults = append(s.Faults, fault{span: s.tick(), Harm: pairAgain, Vault: "v", Target: "stolen"})
			s.add("back", "stolen", call{Op: opStatus, Stdout: alarm(finding{Kind: "removed"})})
		}},
		{"deeper", "heads differ", func(_ *story, c calls) { c["deeper status b"].Stdout = says(t, status{Head: "g"}) }},
		{"deeper", "late", func(_ *story, c calls) { c["deeper status b"].End += convergeLimit }},
		{"deeper", "no lie was told", func(s *story, _ calls) { s.forgetFaults("deeper") }},
		{"deeper", "an honest mailbox was in use", func(_ *story, c calls) {
			c["deeper before a"].Stdout = says(t, status{Head: "g", Paths: []path{{"mailbox", "deeper", true, false}, {"mailbox", "honest", true, false}}})
		}},
	} {
		covered[test.check] = true
		s := newStory(t)
		test.doctor(s, s.named)
		if got := outcomeOf(&s.history, test.check); got != "BROKEN" {
			t.Errorf("%s: %s: the verdict is %s", test.check, test.what, got)
		}
	}
	for _, c := range checks {
		if !covered[c.name] {
			t.Errorf("no doctored record tests %s", c.name)
		}
	}
}

func TestStallNeverMakesLatenessPass(t *testing.T) {
	for stall, want := range map[time.Duration]string{time.Second: "BROKEN", 20 * time.Second: "NOT CHECKED"} {
		s := newStory(t)
		s.named["b settles"].End += convergeLimit + 10*time.Second
		s.Stalls = []span{{s.clock, s.clock + stall}}
		if got := outcomeOf(&s.history, "converge"); got != want {
			t.Errorf("10 s late with a stall of %v: the verdict is %s, want %s", stall, got, want)
		}
	}
}
