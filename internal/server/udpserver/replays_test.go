package udpserver

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

func behindRig() *device {
	r := newRig()
	r.config.Behind = func() bool { return true }
	return r.device(home(1), wire.Name{})
}

func TestAServerThatIsBehindServesARequestOnceThoughItsRepeatCrossesTheAnswer(t *testing.T) {
	d := behindRig()
	first, repeat := d.begin(&wire.ReadBox{}, 0), d.retry()
	d.Answer(d.carry(d.at, first...)[0], tenEdits)
	d.pass(300 * time.Millisecond)
	if served := d.carry(d.at, repeat...); len(served) != 0 || d.Counts.Crossed != 1 {
		t.Fatalf("the repeat was served %d times", len(served))
	}
	if d.hear().Answer == nil || d.ask().Kind != datagram.Answer {
		t.Error("the first try's answer or lease is of no use")
	}
	if d.pass(time.Minute); len(d.carry(d.at, repeat...)) != 0 {
		t.Error("the repeat could be replayed")
	}
}

func TestAServerThatIsBehindServesEveryTryThatIsNeeded(t *testing.T) {
	for name, next := range map[string]func(*device, *Request) [][]byte{
		"the third": func(d *device, _ *Request) [][]byte {
			d.carry(d.at, d.retry()...)
			return d.retry()
		},
		"a late one": func(d *device, _ *Request) [][]byte {
			d.pass(crossWithin)
			return d.retry()
		},
		"one after Busy": func(d *device, r *Request) [][]byte {
			d.Busy(r, time.Millisecond)
			return d.retry()
		},
		"the same frame after its answer": func(d *device, r *Request) [][]byte {
			d.Answer(r, &wire.Pong{})
			d.hear()
			return d.begin(&wire.Ping{}, 0)
		},
		"another request": func(d *device, _ *Request) [][]byte { return d.begin(&wire.ReadBox{}, 0) },
	} {
		d := behindRig()
		if try := next(d, d.carry(d.at, d.begin(&wire.Ping{}, 0)...)[0]); len(d.carry(d.at, try...)) != 1 {
			t.Errorf("%s was not served", name)
		}
	}
}
