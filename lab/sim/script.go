package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/sim/env"
)

// Result is how a run went.
type Result struct {
	Failure *env.Failure // nil if every check passed
	Digest  [32]byte     // of every byte stored or sent
	Stats   env.Stats
	// Refused is the last line whose "try" was refused, or zero.
	Refused int
	events  uint64
}

// Run runs a script. The seed picks keys, latencies and the details of lies. trace may be nil.
func Run(ctx context.Context, script string, seed uint64, trace io.Writer) Result {
	return newWorld(ctx, seed, maxEvents, trace).run(script)
}

func (w *world) run(script string) (result Result) {
	number := 0
	defer w.endAside()
	defer func() {
		if cause := recover(); cause != nil {
			failure, ok := cause.(*env.Failure)
			if !ok {
				failure = &env.Failure{Check: "panic", Detail: fmt.Sprintf("%v\n%s", cause, debug.Stack())}
			}
			failure.Line, result.Failure = number, failure
		}
		result.Digest, result.Stats, result.events = [32]byte(w.env.Digest.Sum(nil)), w.env.Stats, w.env.Events
	}()
	for text := range strings.Lines(script) {
		number++
		text, _, _ = strings.Cut(text, "#")
		if words := strings.Fields(text); len(words) > 0 {
			w.env.Logf("== %s", strings.Join(words, " "))
			refused := w.env.Stats[refusals]
			if err := w.execute(words); err != nil {
				env.Fail("expectation", "%s: %v", strings.Join(words, " "), err)
			}
			if w.inspect(); w.env.Stats[refusals] > refused {
				result.Refused = number
			}
		}
	}
	if w.deferred != nil {
		panic(w.deferred)
	}
	return result
}

// line is the words of a command that are still to be read.
type line struct {
	*world
	words []string
}

const refusals = "refused commands"

var errNoDevice = errors.New("no such device")

func (w *world) execute(words []string) error {
	l := &line{w, words}
	verb := l.word()
	if early := verb == "setup" || verb == "vault"; early != (w.model.Paper == nil) {
		env.Fail("script", `a script has "setup" if it likes, then one "vault", then the rest`)
	}
	switch verb {
	case "try":
		if err := w.execute(l.words); err != nil {
			w.env.Logf("refused: %v", err)
			w.env.Stats[refusals]++
		}
		return nil
	case "not":
		if w.execute(l.words) == nil {
			return errors.New("it succeeded")
		}
		return nil
	case "within":
		return w.await(l.duration(), func() error { return w.execute(l.words) })
	case "repeat":
		var err error
		for n := l.number(); n > 0 && err == nil; n-- {
			for part := range strings.SplitSeq(strings.Join(l.words, " "), ";") {
				err = errors.Join(err, w.execute(strings.Fields(part)))
			}
		}
		return err
	case "either":
		first, second, _ := strings.Cut(strings.Join(l.words, " "), ";")
		if err := w.execute(strings.Fields(first)); err != nil {
			if also := w.execute(strings.Fields(second)); also != nil {
				return fmt.Errorf("%w, and %w", err, also)
			}
		}
		return nil
	case "expect":
		return l.expect()
	}
	defer w.rewire()
	if do := worldCommands[verb]; do != nil {
		return do(l)
	}
	if do := serverCommands[verb]; do != nil {
		return each(l, l.someServers(), do)
	}
	if do := deviceCommands[verb]; do != nil {
		return l.eachDevice(do)
	}
	env.Fail("script", "unknown command %q", verb)
	return nil
}

// each runs a command on several subjects, giving each the rest of the line.
func each[T any](l *line, subjects []T, do func(T, *line) error) (err error) {
	for _, s := range subjects {
		err = errors.Join(err, do(s, &line{l.world, l.words}))
	}
	return err
}

func (l *line) eachDevice(do func(*device, *line) error) error {
	devices := l.someDevices()
	if devices == nil {
		return errNoDevice
	}
	return each(l, devices, do)
}

func (l *line) word() string {
	if len(l.words) == 0 {
		env.Fail("script", "a word is missing")
	}
	return l.optional("")
}

func (l *line) optional(fallback string) string {
	if len(l.words) > 0 {
		fallback, l.words = l.words[0], l.words[1:]
	}
	return fallback
}

// parseSize reads a number, or one of KiB such as 64k.
func parseSize(text string) int {
	if digits, ok := strings.CutSuffix(text, "k"); ok {
		return parseSize(digits) << 10
	}
	return env.Must(strconv.Atoi(text))
}

func (l *line) number() int { return parseSize(l.word()) }

// duration reads a Go duration, or whole days such as 7d.
func (l *line) duration() time.Duration {
	text := l.word()
	if digits, ok := strings.CutSuffix(text, "d"); ok {
		return time.Duration(parseSize(digits)) * env.Day
	}
	return env.Must(time.ParseDuration(text))
}

func (w *world) device(name string) *device {
	for _, d := range w.devices {
		if d.Name == name {
			return d
		}
	}
	return nil
}

// someDevices reads a list such as A,B or all. It is nil if one of them does not exist.
func (l *line) someDevices() (devices []*device) {
	text := l.word()
	if text == "all" {
		return slices.DeleteFunc(slices.Clone(l.devices), func(d *device) bool { return d.Destroyed })
	}
	for name := range strings.SplitSeq(text, ",") {
		if devices = append(devices, l.device(name)); l.device(name) == nil {
			return nil
		}
	}
	return devices
}

// someServers reads a list such as r1,m2, relays, mailboxes or servers.
func (l *line) someServers() []*server {
	names := strings.Split(l.word(), ",")
	servers := slices.DeleteFunc(slices.Clone(l.servers), func(s *server) bool {
		group := map[wire.Role]string{wire.Relay: "relays", wire.Mailbox: "mailboxes"}[s.role]
		return !slices.ContainsFunc(names, func(name string) bool { return name == s.name || name == group || name == "servers" })
	})
	if len(servers) == 0 && !slices.Contains(names, "servers") {
		env.Fail("script", "no such server: %s", names)
	}
	return servers
}
