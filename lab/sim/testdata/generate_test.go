package sim

// This wrote version-1.gob.zst. Copy it to lab/sim in a checkout of f97c062, run
// `go test -run TestGenerate ./lab/sim`, and compress the file that it leaves there with `zstd -19 --long=23`.

import (
	"encoding/gob"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
)

type (
	oldWorld struct {
		Script    string
		Now       time.Duration
		Keys      []oldKeys
		Servers   []oldServer
		Revisions []format.Signed
		Writes    []oldWrite
		Devices   []oldDevice
		Copied    []format.DeviceID
	}
	oldKeys struct {
		Name  string
		Seeds []byte
	}
	oldServer struct {
		Name, Host string
		Key        []byte
	}
	oldWrite struct {
		Revision         int
		Path, Value      string
		File             []byte
		Trashes          bool
		Changes, Parents []changeID
		Replaces         []int
	}
	oldDevice struct {
		Name              string
		ID                format.DeviceID
		Mark              []byte
		Writes            []core.Write
		Holds, Acts, Ever []int
		Bases             []int
	}
)

func oldScript(seed uint64) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 9)), devices: []string{"A", "B", "C"}, relays: 2, mailboxes: 2}
	fmt.Fprintf(a, "setup relays=2 mailboxes=2 checkpoint=%d\nvault A B C\n", pick(a, 0, 4, 9))
	purges := func(a *author) { a.try("purge", a.device(), a.path()); a.try("wait", "3s") }
	files := func(a *author) { a.try("attach", a.device(), a.path(), a.fresh("f"), "1k") }
	rare := []func(*author){(*author).partitions, (*author).restores, (*author).races, (*author).deletions}[seed%4]
	for i := range 16 {
		if a.work(); i == 5 || i == 9 {
			rare(a)
		}
		pick(a, purges, files, (*author).deletions, (*author).work)(a)
		if i == 10 {
			a.try("offline", a.device())
		}
		if i == 12 && seed%3 > 0 {
			// After a week, those that are in touch erase their history without the others.
			purges(a)
			a.WriteString("stop all\nwait 8d\nstart all\nwait 10s\n")
		}
		if i == 13 {
			a.try("offline", a.device())
		}
	}
	return a.String()
}

func TestGenerate(t *testing.T) {
	var all []oldWorld
	for seed := range uint64(12) {
		w, out, bodies := newWorld(t.Context(), seed, maxEvents, nil), oldWorld{Script: oldScript(seed)}, map[*revision][]byte{}
		for text := range strings.Lines(out.Script) {
			must(0, w.execute(strings.Fields(text)))
			for _, d := range w.devices {
				for key, r := range d.disk.log {
					if r.Kind == format.Edit {
						bodies[r] = d.disk.Tables[core.Bodies][key]
					}
				}
			}
		}
		indexes := func(s set) (list []int) {
			for _, r := range w.revisions {
				if s.has(r) {
					list = append(list, r.index)
				}
			}
			return list
		}
		out.Now, out.Copied = w.now, slices.Collect(maps.Keys(w.copied))
		for _, k := range w.keys {
			out.Keys = append(out.Keys, oldKeys{k.Identity.Name, slices.Concat(k.Link.Seed[:], k.Author.Seed[:])})
		}
		for _, s := range w.servers {
			out.Servers = append(out.Servers, oldServer{s.name, strings.TrimSuffix(s.entry.Addr, ":443"), s.key})
		}
		for _, r := range w.revisions {
			signed := r.Raw
			if r.Kind == format.Edit {
				if signed.Body = bodies[r]; signed.Body == nil {
					t.Fatalf("no body for %s", w.label(r))
				}
			}
			out.Revisions = append(out.Revisions, signed)
		}
		for _, o := range w.writes {
			saved := oldWrite{o.revision.index, o.path, o.value, o.file, o.trashes, o.changes, o.parents, nil}
			for _, replaced := range o.replaces {
				saved.Replaces = append(saved.Replaces, slices.Index(w.writes, replaced))
			}
			out.Writes = append(out.Writes, saved)
		}
		for _, d := range w.devices {
			saved := oldDevice{
				Name: d.name, ID: d.id, Mark: format.Encode(&d.mark),
				Holds: indexes(d.disk.holds), Acts: indexes(d.disk.acts), Ever: indexes(w.ever[d.id]),
			}
			for _, h := range d.disk.bases() {
				saved.Bases = append(saved.Bases, w.byHash[h].index)
			}
			for table, rows := range d.disk.Tables {
				for _, key := range slices.Sorted(maps.Keys(rows)) {
					saved.Writes = append(saved.Writes, core.Write{Table: core.Table(table), Key: []byte(key), Value: rows[key]})
				}
			}
			out.Devices = append(out.Devices, saved)
			t.Log(seed, d.name, len(saved.Holds), "of", len(w.revisions), saved.Bases, len(w.removals), len(w.forked))
		}
		all = append(all, out)
	}
	f := must(os.Create("version-1.gob"))
	must(0, gob.NewEncoder(f).Encode(all))
	must(0, f.Close())
}
