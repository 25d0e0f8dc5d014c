package sim

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
)

// traitor signs, in a member's own name, what is not so. Unlike a forgery, a lie may be
// believed. It starts from a true statement and a letter that carries it.
type traitor struct {
	*device
	keys      *crypt.Device
	statement format.Statement
	tips      []format.Ref
	letter    format.Letter
	// spine is that of the checkpoint being made.
	spine [][]byte
}

// falseStatements need only the keys of a locked device.
var falseStatements = map[string]func(*traitor){
	// It holds every revision that exists, with its attachments.
	"everything": (*traitor).claimEverything,
	// It holds revisions that nobody wrote.
	"future": func(t *traitor) { t.tips = t.inventTips() },
	// It has erased its history to the latest checkpoints, whether or not it has seen them.
	"bases": func(t *traitor) {
		t.claimEverything()
		t.statement.Bases = nil
		for _, r := range slices.Backward(t.w.model.Revisions) {
			if r.Kind == format.Checkpoint && len(t.statement.Bases) < format.MaxBases {
				t.statement.Bases = append(t.statement.Bases, r.Hash.Short())
			}
		}
		t.statement.Uses = t.statement.Bases
	},
	// It rests on a checkpoint that nobody wrote.
	"unknown-base": func(t *traitor) { t.statement.Bases = []format.Digest{t.inventHash().Short()} },
	// It has heard statements that the others have not yet made.
	"echo": func(t *traitor) {
		for _, o := range t.w.devices {
			if row := t.statement.Row(o.ID); row != nil && o.ID != t.ID {
				row.Echo, row.EchoTime = o.mark.Counter+1<<t.w.env.Random.IntN(40), o.Wall().UnixMilli()
			}
		}
	},
	// It has heard their latest statements, with other times.
	"echo-time": func(t *traitor) {
		for _, o := range t.w.devices {
			if row := t.statement.Row(o.ID); row != nil && o.ID != t.ID {
				row.Echo, row.EchoTime = o.Stated, t.w.env.Random.Int64()
			}
		}
	},
}

// falseCheckpoints change a true checkpoint and its snapshot. The traitor then says that it rests on it.
var falseCheckpoints = map[string]func(t *traitor, h *format.Header, snapshot []byte) []byte{
	"empty": func(*traitor, *format.Header, []byte) []byte { return emptySnapshot() },
	"junk":  func(*traitor, *format.Header, []byte) []byte { return []byte("not a snapshot") },
	// Every password is another.
	"wrong": func(t *traitor, h *format.Header, snapshot []byte) []byte {
		state := env.Must(records.Load([]records.Base{{Snapshot: snapshot}}, nil))
		changes := []edit.Change{{Path: "planted", Set: map[string]string{"password": model.PlantedValue}}}
		for _, r := range state.List(false) {
			changes = append(changes, edit.Change{Path: r.Path, Set: changes[0].Set})
		}
		for _, b := range env.Must(edit.Put(state, t.Wall().UnixMilli(), t.random, changes...)).Bodies {
			state.Apply(records.Batch{Origin: records.Origin{Author: t.ID, Seq: h.Seq - 1}, Body: b.Data})
		}
		snapshot, _ = state.Snapshot()
		return snapshot
	},
	// The snapshot is true, but the spine puts another's history on another branch.
	"spine": func(t *traitor, _ *format.Header, snapshot []byte) []byte {
		i := t.w.env.Random.IntN(len(t.spine))
		links := env.Must(format.UnpackLinks(t.spine[i]))
		t.spine[i] = format.PackLinks([]format.Link{t.inventLink(links[0].Author, links[0].Previous)})
		return snapshot
	},
	// It is empty, and stands for history that nobody wrote, with a spine to match.
	"ahead": func(t *traitor, h *format.Header, _ []byte) []byte {
		t.extend(h, func(author format.DeviceID) bool { return author != t.ID })
		return emptySnapshot()
	},
	// It is empty, and stands for an edit of its own that it shows to nobody, so nobody can check it.
	"gap": func(t *traitor, h *format.Header, _ []byte) []byte {
		t.extend(h, func(author format.DeviceID) bool { return author == t.ID })
		return emptySnapshot()
	},
	// The same, in a version that no release has.
	"newer": func(t *traitor, h *format.Header, _ []byte) []byte {
		t.extend(h, func(author format.DeviceID) bool { return author == t.ID })
		return []byte{2, 0}
	},
	// It stands for hundreds of branches, in the name of another stolen device if there is one.
	"branches": func(t *traitor, h *format.Header, snapshot []byte) []byte {
		t.fanOut(h)
		return snapshot
	},
	// Its snapshot never comes.
	"absent": func(*traitor, *format.Header, []byte) []byte { return nil },
}

// asCorrection ends the name of a false checkpoint that claims to replace the earlier ones.
const asCorrection = "-correction"

func init() {
	for _, kind := range []string{"wrong", "spine", "absent"} {
		falseCheckpoints[kind+asCorrection] = func(t *traitor, h *format.Header, snapshot []byte) []byte {
			h.Op.After = []format.Hash{t.inventHash()}
			for _, r := range t.w.model.Revisions {
				if r.Kind == format.Checkpoint {
					h.Op.After = append(h.Op.After, r.Hash)
				}
			}
			return falseCheckpoints[kind](t, h, snapshot)
		}
	}
}

// parseLies spells out the two groups of lies, and refuses unknown ones.
func parseLies(names []string) (lies []string, err error) {
	for _, name := range names {
		switch {
		case name == "statements":
			lies = append(lies, slices.Sorted(maps.Keys(falseStatements))...)
		case name == "checkpoints":
			lies = append(lies, slices.Sorted(maps.Keys(falseCheckpoints))...)
		case falseStatements[name] != nil || falseCheckpoints[name] != nil:
			lies = append(lies, name)
		default:
			return nil, fmt.Errorf("unknown lie %q", name)
		}
	}
	return lies, nil
}

func emptySnapshot() []byte {
	snapshot, _ := env.Must(records.Load(nil, nil)).Snapshot()
	return snapshot
}

func (t *traitor) claimEverything() {
	t.tips = nil
	for _, r := range slices.Backward(t.w.model.Revisions) {
		if !slices.ContainsFunc(t.tips, func(o format.Ref) bool { return o.Author == r.Author && t.w.model.ByHash[o.Hash].Past.Has(r) }) {
			t.tips = append(t.tips, r.Ref())
		}
	}
}

func (t *traitor) inventHash() format.Hash {
	h := format.Hash(crypt.NewSecret(t.random))
	t.w.model.Invented[h] = true
	return h
}

// inventTips returns its frontier, with each other author a few revisions further on.
func (t *traitor) inventTips() []format.Ref {
	tips := slices.Clone(t.tips)
	for i, tip := range tips {
		if tip.Author != t.ID {
			tips[i].Seq, tips[i].Hash = tip.Seq+3, t.inventHash()
		}
	}
	slices.SortFunc(tips, format.Ref.Compare)
	return tips
}

func (t *traitor) inventLink(author format.DeviceID, previous []format.Ref) format.Link {
	imprint, random := format.Imprint{byte(format.Edit)}, t.inventHash()
	copy(imprint[1:], random[:])
	return format.NewLink(author, imprint, previous)
}

// linksUnder returns the true links under its frontier.
func (t *traitor) linksUnder() (links []format.Link) {
	under := t.w.model.Closure(t.tips)
	for _, r := range t.w.model.Revisions {
		if under.Has(r) && r.Version > 1 {
			links = append(links, r.Link())
		}
	}
	return links
}

// cover makes a checkpoint stand for some links, with the signatures that there are.
func (t *traitor) cover(h *format.Header, links []format.Link) {
	g := history.New(nil)
	for _, l := range links {
		env.Must(0, g.Add(&history.Node{Link: l}))
	}
	h.Parents, h.Seq, h.Op.Signatures, t.spine = g.Frontier(), g.Top(t.ID)+1, nil, nil
	for _, tip := range h.Parents {
		sig := t.keys.Author.Sign(tip.Hash)
		if r := t.w.model.ByHash[tip.Hash]; r != nil {
			sig = r.Raw.Sig
		}
		h.Op.Signatures = append(h.Op.Signatures, sig)
	}
	g.Spine(h.Parents, uint64(cmp.Or(t.w.span, history.Span)), func(_ history.Block, data []byte) { t.spine = append(t.spine, data) })
}

// extend makes a checkpoint stand for one more edit by each author that passes. Only its own can it sign.
func (t *traitor) extend(h *format.Header, pass func(format.DeviceID) bool) {
	links := t.linksUnder()
	for _, m := range t.Core.Replica.Roster().Members {
		switch own := history.Of(t.tips, m.ID); {
		case !pass(m.ID) || m.Paper:
		case m.ID == t.ID:
			hidden := format.Header{Kind: format.Edit, Author: t.ID, Seq: history.TopOf(own, t.ID) + 1, Parents: t.tips, Time: h.Time}
			links = append(links, t.sign(hidden, fmt.Append(nil, t.statement.Counter)).Link())
		default:
			links = append(links, t.inventLink(m.ID, own))
		}
	}
	t.cover(h, links)
}

// fanOut makes a checkpoint stand for more than half of the branches that one author may have.
func (t *traitor) fanOut(h *format.Header) {
	i := slices.IndexFunc(t.w.devices, func(o *device) bool { return o.Stolen && o.ID != t.ID })
	if i < 0 {
		return
	}
	puppet := &traitor{device: t.w.devices[i], keys: t.w.model.Keys[t.w.devices[i].ID]}
	t.w.model.Copied[puppet.ID] = true
	links, seq := t.linksUnder(), history.TopOf(t.tips, puppet.ID)+1
	for n := range format.MaxTips/2 + 1 {
		hidden := format.Header{Kind: format.Edit, Author: puppet.ID, Seq: seq, Parents: t.tips, Time: h.Time}
		links = append(links, puppet.sign(hidden, fmt.Append(nil, t.statement.Counter, n)).Link())
	}
	t.cover(h, links)
}

// sign signs a revision that the device's own core knows nothing of.
func (t *traitor) sign(h format.Header, body []byte) *model.Revision {
	signed := format.NewRevision(t.Core.Replica.Vault(), h, body, t.keys.Author.Sign).Raw
	r := t.w.model.Identify(t.Device, &model.StoredEntry{Signed: signed, Local: true})
	t.w.model.Ever[t.ID] = t.w.model.Ever[t.ID].With(r)
	return r
}

// contentKey returns the last key that it was granted.
func (t *traitor) contentKey() (key crypt.Secret) {
	vault := t.Core.Replica.Vault()
	for _, r := range t.w.model.Revisions {
		if r.Kind != format.Keys || !t.Disk.Acts.Has(r) {
			continue
		}
		for _, g := range r.Op.Grants {
			if g.To == t.ID {
				key = crypt.Secret(env.Must(t.keys.Author.Open(format.Sum("grant", vault[:], t.ID[:]), g.Sealed)))
			}
		}
	}
	return key
}

func (t *traitor) checkpoint(falsify func(*traitor, *format.Header, []byte) []byte) error {
	state, err := t.Core.Replica.Records()
	if err != nil {
		return err
	}
	vault, key := t.Core.Replica.Vault(), t.contentKey()
	truth, attachments := state.Snapshot()
	h := format.Header{Kind: format.Checkpoint, Author: t.ID, Time: t.statement.Time, Op: &format.Op{Snapshot: 1, KeepsAll: true, Keys: []format.KeyID{key.ID()}}}
	t.cover(&h, t.linksUnder())
	snapshot := falsify(t, &h, truth)
	chunks := append([][]byte{crypt.Keyring{key.ID(): key}.Seal(t.random, key.ID(), format.Sum("piece", vault[:]), snapshot)}, t.spine...)
	for _, chunk := range chunks {
		h.Chunks = append(h.Chunks, sha256.Sum256(chunk))
	}
	h.Op.Spine, h.Chunks = len(t.spine), append(h.Chunks, attachments...)
	t.w.model.Planting[h.Chunks[0]] = bytes.Contains(snapshot, []byte(model.PlantedValue))
	k := t.sign(h, nil)
	t.w.model.Falsehoods, k.Rests, k.Contradicts = t.w.model.Falsehoods.With(k), t.w.model.FalsehoodsIn(t.Disk.Used).With(k), !bytes.Equal(snapshot, truth) && len(state.Paths(true)) > 0

	t.tips = append(slices.DeleteFunc(slices.Clone(h.Parents), func(p format.Ref) bool { return p.Author == t.ID }), k.Ref())
	t.statement.Bases = []format.Digest{k.Hash.Short()}
	t.statement.Uses = t.statement.Bases
	t.letter = format.Letter{Acts: []format.Signed{k.Raw}, Revisions: []format.Signed{k.Raw}}
	if snapshot != nil {
		t.letter.Chunks = chunks
	}
	return nil
}

// betray sends a lie to every member by every path. The device's own core knows nothing
// of it, and goes on as if a clone had spoken: stop the device to let the lie stand.
func (d *device) betray(l *line) error {
	kind := l.word()
	falsify := falseCheckpoints[kind]
	if kind == "swap" {
		falsify = swapLastValue
	}
	if falsify == nil && falseStatements[kind] == nil {
		env.Fail("script", "unknown lie %q", kind)
	}
	if err := d.command(func(*core.Core) error { return nil }); err != nil || !d.running() {
		return errStopped
	}
	d.Stolen, l.model.Copied[d.ID], l.model.Traitors[d.ID] = true, true, max(l.model.Traitors[d.ID], d.mark.Counter)+1
	roster := d.Core.Replica.Roster()
	t := &traitor{device: d, keys: l.model.Keys[d.ID], tips: d.Core.Replica.Graph().Frontier(), statement: format.Statement{
		Device: d.ID, Counter: l.model.Traitors[d.ID], Time: d.Wall().UnixMilli(), Acts: uint32(len(roster.Acts)), Roster: roster.Digest,
	}}
	for _, m := range roster.Members {
		t.statement.Rows = append(t.statement.Rows, format.Row{Device: m.ID})
	}
	t.statement.Bases, t.statement.Uses, t.statement.Reads = d.Core.Replica.Statements.Draft().Bases, d.Core.Replica.Statements.Draft().Uses, format.Version
	if falsify == nil {
		falseStatements[kind](t)
	} else if err := t.checkpoint(falsify); err != nil {
		return err
	}
	slices.SortFunc(t.tips, format.Ref.Compare)
	for _, tip := range t.tips {
		if row := t.statement.Row(tip.Author); row != nil {
			row.Tips = append(row.Tips, format.Tip{Seq: tip.Seq, Hash: tip.Hash})
		}
	}
	t.letter.Statement = format.NewStatement(d.Core.Replica.Vault(), t.statement, t.keys.Link.Sign).Raw
	env.Must(format.ParseStatement(d.Core.Replica.Vault(), t.letter.Statement)) // A malformed lie would test nothing.
	d.broadcast(&t.letter)
	l.env.Stats["lies by members: "+kind]++
	return nil
}

// swapLastValue puts the script's latest value in capitals, and leaves it under its author's name. It is in no group,
// since the model does not follow such a value.
func swapLastValue(t *traitor, _ *format.Header, snapshot []byte) []byte {
	value := []byte(t.w.model.Writes[len(t.w.model.Writes)-1].Value)
	return bytes.ReplaceAll(snapshot, value, bytes.ToUpper(value))
}
