package light

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/listcopy"
	"keystead.example/keystead/internal/server/servercmd"
)

// noPublisher leaves a server with the edition in its folder.
type noPublisher struct{}

func (noPublisher) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.ErrUnsupported
}

// ServerList has the servers that have an address. If the devices use gateways, every relay is one.
func (f *Fleet) ServerList() *serverlist.List {
	unplaced := func(s wire.Server) bool { return s.Addr == "" }
	list := &serverlist.List{Relays: f.List[:f.Relays], Mailboxes: slices.DeleteFunc(slices.Clone(f.List[f.Relays:]), unplaced)}
	for _, s := range list.Relays {
		if f.WithoutUDP == ByGateway {
			list.SetTraits(wire.Relay, s.Key, serverlist.Traits{Can: []string{serverlist.Gateway}})
		}
	}
	return list
}

// Edition is the list that a fleet's servers follow. Its zero value is none.
type Edition struct {
	Publisher wire.Key
	File      []byte
	Allowed   []netip.Prefix // what gateways may send to
}

// Edition returns none unless the devices use gateways.
func (f *Fleet) Edition(allowed ...netip.Prefix) Edition {
	if f.WithoutUDP != ByGateway {
		return Edition{}
	}
	list, seed := f.ServerList(), f.Secret("publisher", 0)
	list.Sign(ed25519.NewKeyFromSeed(seed[:]), time.Now())
	return Edition{list.Publisher, list.Marshal(), allowed}
}

// Follow puts a server on the list.
func (e Edition) Follow(server *servercmd.Options) error {
	if e.File == nil {
		return nil
	}
	server.Follow, server.Web, server.GatewayAllow = fmt.Sprintf("https://publisher.invalid/#%x", e.Publisher), noPublisher{}, e.Allowed
	return errors.Join(os.MkdirAll(server.Dir, 0o700), os.WriteFile(filepath.Join(server.Dir, listcopy.File), e.File, 0o600))
}
