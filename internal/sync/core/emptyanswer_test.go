package core_test

import (
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/local"
)

// emptyAnswer is a reader whose first request for an attachment has just been answered with nothing.
type emptyAnswer struct {
	holder, reader *member
	relay          wire.Path
	later          [][]byte // brings the edit of a second attachment, without its contents
	pulls          int
	named          []format.Digest // by those
	gaveUp         bool            // it has been idle without the attachment
}

func newEmptyAnswer(t *testing.T) *emptyAnswer {
	t.Helper()
	_, d := newRig(t, 2)
	e := &emptyAnswer{holder: d[0], reader: d[1]}
	e.holder.put("bank")
	e.holder.attach("bank", "first")
	meetWithoutAttachments(d...)
	ahead := e.holder.copy()
	ahead.attach("bank", "second")
	e.later = slices.DeleteFunc(ahead.envelopes(), func(data []byte) bool { return len(data) > attachmentSize })
	for _, m := range d {
		m.Scheduler.SetOnline(true)
		for _, path := range m.flush().Want {
			if path.Role == wire.Relay && (e.relay == wire.Path{} || e.relay == path) {
				e.relay = path
				m.Scheduler.Up(path, new(wire.Welcome))
			} else {
				m.Scheduler.Down(path)
			}
		}
	}
	e.reader.Scheduler.Refresh(true)
	for range 100 {
		if e.step(); e.pulls > 0 {
			return e
		}
	}
	t.Fatal("the attachment was not asked for")
	return nil
}

// step passes on what each device sends in 10 ms.
func (e *emptyAnswer) step() {
	e.reader.rig.elapsed += 10 * time.Millisecond
	peer := steal(e.holder)
	sends := e.reader.flush().Sends
	e.gaveUp = e.gaveUp || e.reader.Scheduler.Idle() && e.reader.Replica.Newcomers.Missing() > 0
	for _, s := range sends {
		packet, ok := s.Message.(*wire.Packet)
		if !ok {
			continue
		}
		if tag := packet.Data[0]; tag != callTag && tag != upToDateTag {
			if letter := peer.letterIn(packet.Data); letter.Purpose == format.PullChunks {
				if letter.Lacks != nil {
					e.named = append(e.named, letter.Lacks.Names...)
				}
				if e.pulls++; e.pulls == 1 {
					e.reader.Scheduler.Receive(e.relay, &wire.Packet{Data: peer.seal(e.reader, &format.Letter{Purpose: format.Answer, Serial: letter.Serial})})
					continue
				}
			}
		}
		e.holder.Scheduler.Receive(e.relay, packet)
	}
	for _, s := range e.holder.flush().Sends {
		if packet, ok := s.Message.(*wire.Packet); ok {
			e.reader.Scheduler.Receive(e.relay, packet)
		}
	}
}

func TestHurriedRoundWaitsForAHolderThatOnceHadNothing(t *testing.T) {
	e := newEmptyAnswer(t)
	for range 1000 {
		if e.step(); e.reader.Replica.Newcomers.Missing() == 0 {
			return
		} else if e.gaveUp {
			t.Fatalf("the round is over after %d requests, and the peer that holds the attachment is here", e.pulls)
		}
	}
	t.Fatal("the attachment never came")
}

func TestEmptyAnswerDelaysNoOtherChunk(t *testing.T) {
	e := newEmptyAnswer(t)
	e.step()
	for _, envelope := range e.later {
		e.reader.rig.ok(e.reader.Scheduler.Unbundle(envelope))
	}
	for range 30 {
		if e.step(); e.pulls > 1 {
			return
		}
	}
	t.Fatal("an attachment that the peer was never asked for waits, because it had not given another")
}

func TestAPeerIsAskedForEveryMissingChunk(t *testing.T) {
	e := newEmptyAnswer(t)
	for e.reader.Replica.Newcomers.Missing() > 0 && !e.gaveUp {
		e.step()
	}
	lost := make([]format.Hash, 6*format.MaxLacks)
	for i := range lost {
		lost[i] = format.Sum("lost", format.Encode(i))
	}
	e.reader.Replica.Chunks.(*local.ChunkSet).Await(lost)
	for range 30 {
		e.reader.rig.elapsed += 90 * time.Millisecond
		e.step()
	}
	named := map[format.Digest]bool{}
	for _, name := range e.named {
		named[name] = true
	}
	if len(named) != len(lost) {
		t.Fatalf("%d requests have named %d chunks of %d", e.pulls, len(named), len(lost))
	}
}
