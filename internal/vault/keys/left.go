package keys

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
)

// ShutOutPaper returns the writes that take the grants to the paper key out of a store whose vault has been left, and
// the sealed bytes that go. A grant stays if it has a key that the device was never given, since it may be the only way to an edit.
func ShutOutPaper(d kv.Disk) (writes []kv.Write, sealed [][]byte, err error) {
	self, err := readIdentity(d)
	if err != nil {
		return nil, nil, err
	}
	store := local.New(d)
	store.Vault = self.Vault
	var paper format.DeviceID
	var acts []*format.Revision
	own := map[format.KeyID]bool{}
	err = store.Scan(kv.Acts, func(_ uint64, _ *local.Entry, a *format.Revision) error {
		if a.Hash == self.Vault {
			paper = a.Op.Paper.ID()
		} else if a.Kind == format.Keys {
			acts = append(acts, a)
			addGranted(own, a, self.Device)
		}
		return nil
	})
	followChain(acts, own, earlierIDs)
	spare := func(g format.Grant) bool {
		return g.To == paper && len(g.Sealed) > 0 && !slices.ContainsFunc(g.IDs, func(id format.KeyID) bool { return !own[id] })
	}
	for _, a := range acts {
		for _, g := range a.Op.Grants {
			if spare(g) {
				sealed = append(sealed, g.Sealed)
			}
		}
	}
	if err != nil || sealed == nil {
		return nil, nil, err
	}
	blankIn := func(t kv.Table) error {
		return store.Scan(t, func(pos uint64, e *local.Entry, rev *format.Revision) error {
			if rev.Kind == format.Keys && slices.ContainsFunc(rev.Op.Grants, spare) {
				e.Signed = rev.Blank(spare)
				writes = append(writes, kv.Write{Table: t, Key: kv.PosKey(pos), Value: format.Encode(e)})
			}
			return nil
		})
	}
	if err := errors.Join(blankIn(kv.Acts), blankIn(kv.Log)); err != nil {
		return nil, nil, err
	}
	return writes, sealed, nil
}
