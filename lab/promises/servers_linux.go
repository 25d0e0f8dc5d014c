package promises

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keystead.example/keystead/lab/host"
	"keystead.example/keystead/lab/workload"
)

// entry is a line of a server list.
type entry struct {
	Addr string `json:"addr"`
	Key  string `json:"key"`
}

// server is an honest keystead-server.
type server struct {
	entry
	w         *world
	role, dir string
	process   *process
}

func (w *world) newServer(role string) *server {
	s := &server{w: w, role: role, dir: w.serverFolder(), entry: entry{Addr: w.loopback + ":0"}}
	s.start()
	return s
}

func (w *world) serverFolder() string { return w.newFile("server") }

func (s *server) start() {
	out, in, err := os.Pipe()
	if !s.w.ok(err) {
		return
	}
	defer out.Close()
	cmd := s.w.command("keystead-server", nil, s.role, "--listen", s.Addr, "--dir", s.dir)
	cmd.Stdout = in
	s.process = s.w.serve(s.role+" "+filepath.Base(s.dir), cmd)
	s.w.ok(in.Close())
	line, _ := bufio.NewReader(out).ReadBytes('\n')
	if err := json.Unmarshal(line, &s.entry); err != nil {
		s.w.ok(fmt.Errorf("the %s on %s did not start: %w", s.role, s.Addr, err))
	}
}

// crash kills a server, and starts it again after meanwhile.
func (s *server) crash(kind harm, meanwhile func()) {
	s.w.inflict(fault{Harm: kind, Target: s.Addr}, func() {
		s.process.kill()
		meanwhile()
		s.start()
	})
}

// wipe loses all that a stopped server has stored, but its key.
func (s *server) wipe() {
	files, _ := filepath.Glob(filepath.Join(s.dir, "*"))
	for _, name := range slices.DeleteFunc(files, func(n string) bool { return filepath.Base(n) == "server.key" }) {
		s.w.ok(os.RemoveAll(name))
	}
}

// torment harms a server again and again until ctx ends. A mailbox suffers loss once, part of the way.
func (s *server) torment(ctx context.Context, r *rand.Rand, loss harm) {
	saved := s.dir + "-saved"
	if loss == rewindServer {
		s.crash(killServer, func() { s.w.copyFolder(s.dir, saved) })
	}
	for i := 0; pause(ctx, between(r, 3*time.Second, 12*time.Second)); i++ {
		length := between(r, 200*time.Millisecond, 7*time.Second)
		switch {
		case i == 1 && loss == rewindServer:
			s.crash(loss, func() { s.w.copyFolder(saved, s.dir) })
		case i == 1 && loss == wipeServer:
			s.crash(loss, s.wipe)
		case r.IntN(2) == 0:
			s.crash(killServer, func() { pause(ctx, length) })
		default:
			s.w.inflict(fault{Harm: stopServer, Target: s.Addr}, func() {
				s.process.stop()
				pause(ctx, length)
				s.process.resume()
			})
		}
	}
}

// newLiar starts a server that tells its lies in turn, and the last one for ever.
func (w *world) newLiar(role workload.Target, from, each time.Duration, lies ...string) entry {
	return w.startLiar(host.Spec{Listen: w.loopback + ":0", Dir: w.serverFolder()}, role, from, each, lies...)
}

// turn puts a liar in a mailbox's place, with its address, key and store. It is honest until from.
func (s *server) turn(from time.Duration, behaviour string) {
	s.process.kill()
	if s.w.startLiar(host.Spec{Listen: s.Addr, Dir: s.dir}, workload.Mailboxes, from, 0, behaviour) != s.entry {
		s.w.ok(fmt.Errorf("the liar on %s is not the mailbox that it replaced", s.Addr))
	}
}

func (w *world) startLiar(spec host.Spec, role workload.Target, from, each time.Duration, lies ...string) entry {
	spec.Role, spec.Start = role, w.began
	for i, behaviour := range lies {
		l := workload.Lie{Behaviour: behaviour}
		if l.From, l.Until = from, from+each; i == len(lies)-1 {
			l.Until += 24 * time.Hour
		}
		spec.Lies, from = append(spec.Lies, l), l.Until
	}
	p, listed, err := host.Start(spec, "GOMAXPROCS=2")
	if !w.ok(err) {
		return entry{}
	}
	context.AfterFunc(w.ctx, p.Kill)
	w.running.Go(func() {
		told := map[string]fault{}
		for news := (host.News{}); p.Receive(&news) == nil; news = (host.News{}) {
			for _, deed := range news.Deeds {
				detail := fmt.Sprint(role, " ", deed.Behaviour)
				f, ok := told[detail]
				if !ok {
					f = fault{span: span{Start: deed.First.Sub(w.began)}, Harm: lie, Target: listed.Addr, Detail: detail}
				}
				f.End, f.Forged = w.now(), f.Forged+deed.Forged
				told[detail] = f
			}
		}
		for _, f := range told {
			w.record(func(h *history) { h.Faults = append(h.Faults, f) })
		}
	})
	return entry{Addr: listed.Addr, Key: fmt.Sprintf("%x", [32]byte(listed.Key))}
}

// ownServers starts honest servers for one script, and lists them.
func (w *world) ownServers(relays, mailboxes int) (list string, servers []*server) {
	var entries []entry
	for _, role := range append(slices.Repeat([]string{"relay"}, relays), slices.Repeat([]string{"mailbox"}, mailboxes)...) {
		s := w.newServer(role)
		servers, entries = append(servers, s), append(entries, s.entry)
	}
	return w.writeList(fmt.Sprint("list-", w.serial.Add(1)), entries[:relays], entries[relays:]), servers
}

func (w *world) writeList(name string, relays, mailboxes []entry) string {
	file := filepath.Join(w.dir, name+".json")
	data, err := json.Marshal(map[string]any{"version": 1, "relays": relays, "mailboxes": mailboxes})
	w.ok(err)
	w.ok(os.WriteFile(file, data, 0o600))
	return file
}
