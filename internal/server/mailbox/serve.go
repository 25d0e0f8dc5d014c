package mailbox

import (
	"errors"
	"runtime"
	"time"

	"keystead.example/keystead/internal/parallel"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// job is a request that needs its box's lock.
type job struct {
	client  server.Client
	request wire.Message
	Result
}

// ReadNow implements server.PromptReader.
func (s *Service) ReadNow(box wire.Name, r *wire.ReadBox) *wire.CheckedIn {
	if !s.open.TryRLock() {
		return nil
	}
	defer s.open.RUnlock()
	if s.unable() != nil {
		return nil
	}
	shown := s.boxes.readFromMemory(s.config.Now(), box, r)
	if shown != nil {
		s.metrics.reads.Inc()
		s.metrics.promptReads.Inc()
	}
	return shown
}

// unable returns the answer to every request, if there is no store to ask. The caller holds s.open.
func (s *Service) unable() wire.Message {
	switch {
	case s.store == nil:
		return refusal(wire.RefusedDraining)
	case s.store.broken.Err() != nil:
		return refusal(wire.RefusedStorage)
	}
	return nil
}

// Serve implements server.Handler.
func (s *Service) Serve(c server.Client, request wire.Message) wire.Message {
	parallel.GrowStack() // By degrees that took 6% of a check-in.
	switch m := request.(type) {
	case *wire.ReadBox:
		if shown := s.ReadNow(c.Channel(), m); shown != nil {
			s.sign(c, &shown.Receipt)
			return shown
		}
	case *wire.FetchRange:
		if found := s.fetchNow(c.Channel(), m); found != nil {
			return found
		}
	}
	return s.ServeAll(c, []wire.Message{request})[0]
}

// fetchNow answers without waiting for a write, or returns nil. It signs nothing, so it may.
func (s *Service) fetchNow(box wire.Name, m *wire.FetchRange) *wire.Range {
	s.open.RLock()
	defer s.open.RUnlock()
	if s.unable() != nil {
		return nil
	}
	found, err := s.boxes.FetchRange(s.config.Now(), box, m)
	if err != nil { // Without the lock, a part that has just been changed looks like damage.
		return nil
	}
	s.metrics.served(m, &Result{Reply: found}, 0)
	return found
}

// ServeAll implements server.GroupServer. The requests share one commit, also with any others that wait for the same box.
func (s *Service) ServeAll(c server.Client, requests []wire.Message) (replies []wire.Message) {
	began, box, jobs := time.Now(), c.Channel(), make([]*job, len(requests))
	s.open.RLock()
	defer s.open.RUnlock()
	unable := s.unable()
	for i, m := range requests {
		jobs[i] = &job{c, m, Result{Reply: unable}}
	}
	if unable == nil {
		if server.IsBehind(c) {
			s.store.small.strained.Store(true)
		}
		s.waiting.join(box, jobs, func(take func() []*job) {
			s.locks.with(box, func() { s.work(box, take()) })
		})
	}
	for _, j := range jobs {
		if r := j.receipt(); r != nil {
			s.sign(c, r)
		}
		c.Spend(j.Index)
		s.logRefusal(c.Source(), j.Limit)
		s.metrics.served(j.request, &j.Result, time.Since(began))
		replies = append(replies, j.Reply)
	}
	return replies
}

// work gives each job its result. The caller holds the box's lock, and so no read of
// the store can show what a crash might still undo.
func (s *Service) work(box wire.Name, jobs []*job) {
	d, now := &draft{Boxes: s.boxes}, s.config.Now()
	for _, j := range jobs {
		source := j.client.Source()
		room := s.roomFor(d, box, source, j.request)
		if j.Result = d.add(now, box, j.request, room); j.Wrote && !source.Exempt() {
			s.sources.charge(time.Since(s.started), source, &j.Result)
		}
	}
	err := d.commit(now)
	for _, j := range jobs {
		if err != nil {
			j.Result = fail(err)
		} else if j.Notice != nil {
			j.client.Notify(j.Notice)
		}
	}
	for _, j := range jobs {
		if s.mend(box, j.Err) {
			j.client.Notify(refusal(wire.RefusedStorage))
		}
	}
}

// sign signs a receipt for c, together with any others that are ready, if c can take that.
func (s *Service) sign(c server.Client, r *wire.Receipt) {
	if !server.TakesBatches(c) {
		r.Sign(s.config.Key)
		return
	}
	s.unsigned.join(struct{}{}, []*wire.Receipt{r}, func(take func() []*wire.Receipt) {
		runtime.Gosched() // Requests that the same fsync has freed run first, and join. An idle mailbox does not pause.
		wire.SignBatch(s.config.Key, take())
	})
}

// mend reports the failure of a call for a box, if there is one, and discards the box if it is damaged.
// The caller holds the box's lock, and after a discard tells its devices to come back and refill it.
func (s *Service) mend(box wire.Name, err error) (discarded bool) {
	s.report(err)
	if !errors.Is(err, errDamagedBox) || !s.room().Write {
		return false
	}
	s.report(s.boxes.Discard(box))
	return true
}
