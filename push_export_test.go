package keystead

import (
	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/format"
)

// PushEverything returns what a thief would push to a peer: all that it lacks, acts too.
func (v *Vault) PushEverything(peer string) (envelope []byte, err error) {
	err = v.do(func(c *core.Core) error {
		for _, p := range c.Peers() {
			if p.Name == peer {
				letter := &format.Letter{Statement: c.Statement().Raw}
				envelope = c.Seal(c.Enclose(letter, c.ActsFor(p), c.RevisionsFor(p)), p.LinkDH)
			}
		}
		return nil
	})
	return envelope, err
}

// PusherMayLookUp reports whether a push would ask this device's name server about its service.
func (v *Vault) PusherMayLookUp(target string) bool {
	return v.pusher.client.MayLookUp == nil || v.pusher.client.MayLookUp(target)
}
