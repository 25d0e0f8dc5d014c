package light

import (
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// What is offered is counted in spans of OfferedSpan, from OfferedBefore a storm's first return.
const OfferedSpan, OfferedBefore = 5 * time.Second, 10 * time.Second

// Offered is what devices have sent to the mailboxes that live, by who sent what, and then by span.
// It shows whether an overload is the storm's or feeds itself.
type Offered map[string][]int

func (o *Offered) add(what string, span, n int) {
	if *o == nil {
		*o = Offered{}
	}
	for len((*o)[what]) <= span {
		(*o)[what] = append((*o)[what], 0)
	}
	(*o)[what][span] += n
}

func (o *Offered) merge(other Offered) {
	for what, spans := range other {
		for span, n := range spans {
			o.add(what, span, n)
		}
	}
}

func (p *path) noteOffered(what string) {
	c := p.device.crowd
	if c.Storm == nil || p.Role != wire.Mailbox || p.silentFor() > 0 {
		return
	}
	who := "returning"
	if p.device.vault.standing {
		who = "standing"
	}
	if since := c.now() - c.Storm.Begins() + OfferedBefore; since >= 0 {
		c.tally.Offered.add(who+": "+what, int(since/OfferedSpan), 1)
	}
}

func (p *path) offerDatagram(b []byte) {
	if datagram.TypeOf(b) == datagram.TypeUp {
		p.noteOffered("asks")
	} else {
		p.noteOffered("datagrams of requests")
	}
}
