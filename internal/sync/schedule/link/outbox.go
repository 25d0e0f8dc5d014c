package link

import (
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// Send is a message to put on a path.
type Send struct {
	Path    wire.Path
	Message wire.Message
}

// Rejection records input that was refused. It holds no secret.
type Rejection struct {
	Path wire.Path // zero for a bundle, or if no path is to blame
	Err  error
}

// Send queues a message, and counts it against this device's own link.
func (t *Table) Send(l *Link, message wire.Message) {
	t.Own.Sent(SizeOf(message), t.clock.Now)
	t.sends = append(t.sends, Send{l.Path, message})
}

// SendTo queues a packet for other devices.
func (t *Table) SendTo(c Contact, data []byte) {
	c.Link.Shown = c.Link.Shown || c.Conn == 0 && !exchange.IsToken(data)
	t.Send(c.Link, &wire.Packet{Peer: c.Conn, Data: data})
}

// Broadcast sends an envelope to everyone on each of some links.
func (t *Table) Broadcast(links []*Link, envelope []byte) {
	for _, l := range links {
		t.SendTo(Contact{Link: l}, envelope)
	}
}

// Request sends a read or a check-in that carries so many bytes of parts.
func (t *Table) Request(l *Link, message wire.Message, size int) {
	b := l.Box
	extra := time.Duration(size) * time.Second / time.Duration(tuning.DripRate)
	b.SentAt, b.Stamp, b.Heavy = t.clock.Now, t.Own.Stamp(t.clock.Now), size > 0
	b.LateAt, b.DeadAt = t.clock.Now+tuning.MailboxLate+extra, t.clock.Now+max(l.Patience, tuning.MailboxDead)+extra
	t.ChargeMailboxes(message)
	t.Send(l, message)
}

// Reject records input that was refused. The link is nil if none is to blame.
func (t *Table) Reject(l *Link, errs ...error) {
	for _, err := range errs {
		r := Rejection{Err: err}
		if l != nil {
			r.Path = l.Path
		}
		t.Rejections = append(t.Rejections, r)
	}
}

// Drain hands over what has been sent and rejected since the last call.
func (t *Table) Drain() (sends []Send, rejections []Rejection) {
	sends, rejections, t.sends, t.Rejections = t.sends, t.Rejections, nil, nil
	return sends, rejections
}
