package sim

import (
	"bufio"
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var plant = flag.Bool("plant", false, "build the lab with each planted bug in turn, and require that the simulator catches it")

// bug is a piece of a file under internal/ and what replaces it.
type bug struct{ name, file, old, new string }

var planted = []bug{
	{"none, as a control", "core/core.go", "\npackage core", "\npackage core"},
	{"revision signature unchecked", "replica/accept.go", "case !rev.SignedBy(author):", "case false:"},
	{"body hash unchecked", "format/revision.go", "return sha256.Sum256(r.Raw.Body) == r.Body", "return len(r.Raw.Body) > 0 || r.Kind != Remove"},
	{"statement signature unchecked", "replica/observe.go", "if !s.SignedBy(p.Identity) {", "if false {"},
	{"nod's proof unchecked", "exchange/token.go", "&& hmac.Equal(t.body, x.nodProof(p, gist, s)) {", "&& (hmac.Equal(t.body, x.nodProof(p, gist, s)) || true) {"},
	{"peer's receipt unchecked", "exchange/receipts.go", "if !r.Verify(server.Key) {", "if false {"},
	{"removed device still heard", "replica/mail.go", "	switch {\n	case !m.Sender.Paired() || m.Sender.Paper:",
		"	if m.Sender != nil {\n		r.takeRevisions(m)\n	}\n	switch {\n	case !m.Sender.Paired() || m.Sender.Paper:"},
	{"forgery not logged", "schedule/receive.go", "		s.reject(from.link, err)\n		return\n	}\n	m :=", "		return\n	}\n	m :="},
	{"acknowledged before fsync", "core/step.go", "	if err := d.Commit(&out); err != nil {",
		"	for _, s := range out.Sends {\n		d.Send(s.Path, s.Message)\n	}\n	if err := d.Commit(&out); err != nil {"},
	{"counter lease not saved", "replica/statement.go", "r.state.Lease, r.mustSave = r.counter+counterLease-1, true", "_ = counterLease"},
	{"numbers compared without hashes", "history/cover.go", "case s == nil && trust == Likely && t.Seq > c.top():", "case s == nil && t.Seq >= c.top():"},
	{"attachments left out of synced", "replica/synced.go", "(len(n.Chunks) == 0 || !r.may", "(true || !r.may"},
	{"divergence not flagged", "replica/observe.go", "&& r.graph.Lead(r.atMost(p)) > 0; p.apart {", "&& r.graph.Lead(r.atMost(p)) > 1; p.apart {"},
	{"swapped folder not noticed", "replica/rollback.go", "		r.swappedBack(m.Counter)\n", ""},
	{"echo believed without its stamp", "replica/observe.go", "if !p.falseEcho {", "if true {"},
	{"act without a cause stored", "replica/allowance.go", "case !r.hasCause(rev):", "case false:"},
	{"earlier keys left sealed", "replica/keychain.go", "found = r.addKeys(plain, a.Op.Earlier.IDs)", "found, _ = a.Op.Earlier.IDs, plain"},
	{"retired rows not filled in", "replica/retired.go", "	s.Implied = implied\n", ""},
	{"sponsor's word never checked", "replica/mail.go", "	r.endIntroduction()\n", ""},
	{"renewal explains nothing", "replica/members.go", "if w.id == r.id {\n		op.Renewal", "if false {\n		op.Renewal"},
	{"renewal explains every branch", "replica/copies.go", "arriving) || !r.forkedBeside", "arriving) || true || !r.forkedBeside"},
	{"copies stay in one slot", "replica/rollback.go", "lane != 0 {", "false {"},
	{"restarted mailbox convicted", "wire/receipt.go", "if r.Incarnation == o.Incarnation {", "if true {"},
	{"old key kept after a removal", "replica/keys.go", "return recent[id] && !exposed[id]", "return recent[id] || exposed[id]"},
	{"no keep signed", "replica/upkeep.go", "	r.signKeeps(nil)\n", ""},
	{"no retry after silence", "schedule/scheduler.go", "		s.callPeers()\n", ""},
	{"retries never slow down", "schedule/call.go", "		return tuning.beacon\n", ""},
	{"paper key not granted", "replica/keys.go", "m.Paired() && !granted[", "m.Paired() && !m.Paper && !granted["},
	{"held value dropped by a later one", "records/record.go", "&& !h.has(discardKey(w)) {", "&& !h.has(discardKey(w)) && !h.has(w.key) {"},
	{"deletion skips the trash", "records/edit.go", "func (s *State) Delete(now int64, random io.Reader, path string) (Draft, error) {\n",
		"func (s *State) Delete(now int64, random io.Reader, path string) (Draft, error) {\n	return s.Purge(now, random, path)\n"},
	{"one branch taken for a confession", "replica/branches.go", "(len(tips) > 1 || t.Seq <= r.graph.Top(author))", "(len(tips) > 1 || t.Seq <= r.graph.Top(author)+1)"},
	{"only a store's own edits handed over", "replica/inherit.go", "if n.Kind == format.Edit || n.Kind.IsAct() {", "if n.Local && n.Kind == format.Edit {"},
	{"snapshots not handed over", "replica/inherit.go", "range old.erasedValues(sealed) {", "range old.erasedValues(sealed)[:0] {"},
	{"attachments not handed over", "replica/inherit.go", "if r.hasChunk(h) || !old.hasChunk(h) {", "if true {"},
	{"renewing undoes a removal", "replica/inherit.go", "!r.renewed(m.Admission) {", "true {"},
	{"recovery loses what waits to be handed over", "replica/identity.go", "	r.handOver(w)\n", ""},
	{"removed store trusted", "replica/handover.go", "return !h.lost(e) && !e.removedByAnother(h.roster.Get(author))", "return true"},
	{"removed author trusted", "replica/handover.go", "	return h.roster.Get(author).Paired()\n", "	return true\n"},
	{"paired author's edit held", "replica/handover.go", "	return h.roster.Get(author).Paired()\n", "	return false\n"},
	{"suspended store's edits held", "replica/handover.go", "		if m != nil && m.Voucher != nil {\n			return false", "		if m == nil || m.Voucher == nil {\n			return true"},
	{"recovery spares unknown devices", "replica/handover.go", "return a.Op.Takeover != nil &&", "return false &&"},
	{"thief's snapshot trusted", "replica/handover.go", "return !h.lost(e) && h.trusts(e, o.Ref.Author) && !slices.ContainsFunc(e.Summarizers, distrusted)", "return distrusted != nil"},
	{"store's own acts handed over", "replica/handover.go", "if !harmless &&", "if false && !harmless &&"},
	{"copy escapes a late removal", "replica/handover.go", "case stillPaired &&", "case false && stillPaired &&"},
	{"purged copy comes back", "records/pieces.go", "if !keep && c.copied {", "if false {"},
	{"copy outlives its purged original", "records/merge.go", "return b.Saw != nil && ref.Seq != 0 &&", "return false &&"},
	{"accepting overwrites", "records/accept.go", "again := staged{cell: w.cell, replaces: []changeID{c.id}}", "again := staged{cell: w.cell, replaces: append(a.heads.over(w.cell).replaces, c.id)}"},
	{"locked device silent on held edits", "replica/unshown.go", "return max(count, r.state.Held)", "return min(count, r.state.Held)"},
	{"locked device silent on a missing key", "replica/unshown.go", "case lacksKey && r.expectsKey", "case false && lacksKey && r.expectsKey"},
	{"settling not announced", "replica/upkeep.go", "		r.signSettle()\n", ""},
	{"server list not announced", "replica/findings.go", "		r.announceServers(rev)\n", ""},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*plant {
		t.Skip("takes minutes; run with -plant")
	}
	scenarios, _ := filepath.Glob("scenarios/*.txt")
	// The first failure is enough, so the slowest scenarios come last.
	slow := func(file string) bool { return strings.Contains(file, "kills") }
	quick := slices.DeleteFunc(slices.Clone(scenarios), slow)
	runs := [][]string{
		append([]string{"--seeds", "1"}, quick...),
		{"--seeds", "100"},
		{"--seeds", "100", "--traitor", "statements,checkpoints"},
		append([]string{"--seeds", "1"}, slices.DeleteFunc(scenarios, func(file string) bool { return !slow(file) })...),
	}
	for _, bug := range slices.Concat(planted, plantedInHistory) {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			lab, failure := buildWith(t, "../../internal/"+bug.file, bug.old, bug.new), ""
			for i := 0; i < len(runs) && failure == ""; i++ {
				failure = firstFailure(t, lab, runs[i])
			}
			if t.Logf("%.160s", failure); (failure != "") != (bug.old != bug.new) {
				t.Error("wrong verdict")
			}
		})
	}
}

// firstFailure runs the simulator until it reports one, and is empty if it does not.
func firstFailure(t *testing.T, lab string, args []string) string {
	cmd := exec.Command(lab, append([]string{"sim", "-q"}, args...)...)
	out, err := cmd.StdoutPipe()
	if err = cmp.Or(err, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if failure, ok := strings.CutPrefix(lines.Text(), "FAIL "); ok {
			return failure
		}
	}
	return ""
}

// buildWith builds the lab with one change to one file, and leaves the source as it is.
func buildWith(t *testing.T, file, old, replacement string) (program string) {
	program = filepath.Join(t.TempDir(), "lab")
	build := exec.Command("go", "build", "-overlay", overlayWith(t, file, old, replacement), "-o", program, "../../cmd/keystead-lab")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}

// overlayWith returns a file for the go command's -overlay flag that makes one change to one file.
func overlayWith(t *testing.T, file, old, replacement string) string {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	file, err := filepath.Abs(file)
	check(err)
	source, err := os.ReadFile(file)
	check(err)
	if n := strings.Count(string(source), old); n != 1 {
		t.Fatalf("%s has the text to replace %d times: bring the table up to date", file, n)
	}
	dir := t.TempDir()
	changed, overlay := filepath.Join(dir, "changed.go"), filepath.Join(dir, "overlay.json")
	table, err := json.Marshal(map[string]map[string]string{"Replace": {file: changed}})
	check(err)
	check(os.WriteFile(changed, []byte(strings.Replace(string(source), old, replacement, 1)), 0o600))
	check(os.WriteFile(overlay, table, 0o600))
	return overlay
}
