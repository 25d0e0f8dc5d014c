package sim

import (
	"errors"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/sim/env"
)

// thief writes letters by hand with a member's keys. None of them may have any effect.
type thief struct {
	*device
	keys   *crypt.Device
	victim *device
}

var forgeries = map[string]func(thief) *format.Letter{
	// An edit in the victim's name.
	"signature": func(t thief) *format.Letter {
		return t.pinned(t.revision(t.victim.ID, format.Header{Kind: format.Edit}))
	},
	// A removal in the victim's name.
	"removal": func(t thief) *format.Letter {
		return t.pinned(t.revision(t.victim.ID, format.Header{Kind: format.Remove, Op: &format.Op{Cuts: []format.Cut{{Device: t.ID}}}}))
	},
	// An edit of its own, with another body than the one signed for.
	"body": func(t thief) *format.Letter {
		r := t.revision(t.ID, format.Header{Kind: format.Edit})
		r.Raw.Body = []byte("swapped")
		return t.pinned(r)
	},
	// The admission of a device that has not agreed.
	"consent": func(t thief) *format.Letter {
		op := &format.Op{Device: crypt.NewDevice(t.random, "puppet").Identity, Consent: new(format.Consent)}
		return t.pinned(t.revision(t.ID, format.Header{Kind: format.Admit, Op: op}))
	},
	// A keep that answers no removal, which a locked device can sign.
	"keep": func(t thief) *format.Letter {
		op := &format.Op{Cuts: []format.Cut{{Device: t.victim.ID}}, After: []format.Hash{t.Core.Replica.Vault()}}
		return t.pinned(t.linkSigned(format.Header{Kind: format.Keep, Op: op}))
	},
	// Evidence against a server that the vault has never listed.
	"evidence": func(t thief) *format.Letter {
		return t.pinned(t.linkSigned(format.Header{Kind: format.Evidence, Op: &format.Op{Fault: new(format.Fault)}}))
	},
	// The victim's word that it holds everything there is.
	"statement": func(t thief) *format.Letter {
		s := format.Statement{Device: t.victim.ID, Counter: 1 << 40}
		for _, m := range t.Core.Replica.Roster().Members {
			row := format.Row{Device: m.ID}
			for _, r := range t.w.model.Revisions {
				if r.Author == m.ID {
					row.Tips = []format.Tip{{Seq: r.Seq, Hash: r.Hash}}
				}
			}
			s.Rows = append(s.Rows, row)
		}
		return &format.Letter{Gossip: [][]byte{format.NewStatement(t.Core.Replica.Vault(), s, t.keys.Link.Sign).Raw}}
	},
	// Receipts that contradict those of honest mailboxes.
	"receipt": func(t thief) *format.Letter {
		letter := new(format.Letter)
		for _, r := range t.wanted() {
			if receipt, ok := r.server.receipts[r.path.Channel]; ok {
				receipt.Marks = []wire.Mark{{Counter: 1}}
				letter.Receipts = append(letter.Receipts, format.Receipt{Receipt: receipt})
			}
		}
		return letter
	},
}

func (t thief) revision(author format.DeviceID, h format.Header) *format.Revision {
	h.Author, h.Seq, h.Parents = author, t.Core.Replica.Graph().Top(author)+1, t.Core.Replica.Graph().Frontier()
	return format.NewRevision(t.Core.Replica.Vault(), h, []byte("forged"), t.keys.Author.Sign)
}

func (t thief) linkSigned(h format.Header) *format.Revision {
	h.Author, h.Seq = t.ID, 1
	return format.NewRevision(t.Core.Replica.Vault(), h, nil, t.keys.Link.Sign)
}

func (t thief) pinned(r *format.Revision) *format.Letter {
	letter := &format.Letter{Pin: new(t.keys.Link.Sign(format.PinHash(t.Core.Replica.Vault(), []format.Hash{r.Hash})))}
	if r.Kind.IsAct() {
		letter.Acts = []format.Signed{r.Raw}
	} else {
		letter.Revisions = []format.Signed{r.Raw}
	}
	return letter
}

// forge sends a forgery to every member by every path.
func (d *device) forge(l *line) error {
	write, victim := forgeries[l.word()], l.device(l.word())
	switch {
	case write == nil:
		env.Fail("script", "unknown forgery")
	case !d.running():
		return errStopped
	case victim == nil || victim.ID == d.ID:
		return errors.New("it needs another device as its victim")
	}
	d.broadcast(write(thief{d, l.model.Keys[d.ID], victim}))
	l.env.Stats["forgeries by members"]++
	return nil
}

func (d *device) broadcast(letter *format.Letter) {
	var readers []format.PublicKey
	for _, m := range d.Core.Replica.Roster().Members {
		readers = append(readers, m.LinkDH)
	}
	envelope := crypt.NewPost(d.w.model.Keys[d.ID].Link, d.w.model.Secret()).Seal(d.random, readers, format.Encode(letter))
	for _, c := range d.conns() {
		d.send(c.path, &wire.Packet{Data: envelope})
	}
}
