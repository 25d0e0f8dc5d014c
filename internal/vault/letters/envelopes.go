package letters

import (
	"errors"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
)

// Envelopes seals and opens one device's envelopes.
type Envelopes struct {
	*shared

	post        *crypt.Post
	earlierSeal crypt.Secret
	release     string
}

// UseKeys follows each change of the device's link key. earlierSeal is the secret under which its earlier keys are stored.
func (po *Envelopes) UseKeys(post *crypt.Post, earlierSeal crypt.Secret) {
	po.post, po.earlierSeal = post, earlierSeal
}

// SetRelease gives the name and version of the program, which go into each letter.
func (po *Envelopes) SetRelease(release string) { po.release = release }

// Open decrypts and decodes an envelope.
func (po *Envelopes) Open(envelope []byte) (*mail.Mail, error) {
	o, err := po.post.Open(envelope)
	m := &mail.Mail{Key: o.Sender, Unaddressed: o.Readers == 0}
	if errors.Is(err, crypt.ErrNotForUs) {
		err = nil
	} else if err == nil {
		po.tx.Trace().Opened++
		err = m.Parse(po.local.Vault, o.Version, o.Letter)
	}
	if err != nil {
		return nil, err
	}
	m.Sender = po.trust.Roster().ByLinkKey(m.Key, m.Claimed())
	return m, nil
}

// OpenSent opens a letter that this device's key has sealed to any member. It returns nil if it cannot.
// The caller must have checked a signature of this device's on the envelope.
func (po *Envelopes) OpenSent(envelope []byte) *mail.Mail {
	return po.openSent(po.trust.Self(), func(reader format.PublicKey) (crypt.Opened, error) { return po.post.OpenSent(envelope, reader) })
}

func (po *Envelopes) openSent(sender *membership.Member, open func(reader format.PublicKey) (crypt.Opened, error)) *mail.Mail {
	for _, reader := range po.trust.Roster().Members {
		o, err := open(reader.LinkDH)
		m := &mail.Mail{Key: o.Sender, Sender: sender}
		if err == nil && m.Parse(po.local.Vault, o.Version, o.Letter) == nil {
			return m
		}
	}
	return nil
}

// ErrOwnLetter is logged as a fault, and the letter is sent all the same.
var ErrOwnLetter = errors.New("a letter of this device's own that passes the limits of its readers")

// Seal closes a letter for some readers.
func (po *Envelopes) Seal(letter *format.Letter, readers ...format.PublicKey) []byte {
	po.tx.Trace().Sealed++
	letter.Release = po.release
	data, err := letter.Marshal()
	envelope := po.post.Seal(po.rand, readers, data)
	// Each list is bounded where it is made. If one is not, the sender's log must say so, and not only the readers'.
	if err != nil || len(envelope) > wire.MaxData {
		po.tx.Reject(ErrOwnLetter)
	}
	return envelope
}

// PairSecret returns the secret that only this device and a peer share.
func (po *Envelopes) PairSecret(p *peers.Peer) (crypt.Secret, error) { return po.post.Shared(p.LinkDH) }

// Prepare derives the keys that letters to peers will need, so that the first need not.
func (po *Envelopes) Prepare() {
	for _, p := range po.peers.All() {
		_, _ = po.post.Shared(p.LinkDH)
	}
}
