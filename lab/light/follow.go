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

// Follow puts a server on the fleet's list, with every relay a gateway that may send to a range. It does nothing unless the devices use gateways.
func (f *Fleet) Follow(server *servercmd.Options, allowed netip.Prefix) error {
	if f.WithoutUDP != ByGateway {
		return nil
	}
	unplaced := func(s wire.Server) bool { return s.Addr == "" }
	list := serverlist.List{Relays: f.List[:f.Relays], Mailboxes: slices.DeleteFunc(slices.Clone(f.List[f.Relays:]), unplaced)}
	for _, s := range list.Relays {
		list.SetTraits(wire.Relay, s.Key, serverlist.Traits{Can: []string{serverlist.Gateway}})
	}
	seed := f.Secret("publisher", 0)
	list.Sign(ed25519.NewKeyFromSeed(seed[:]), time.Now())
	server.Follow, server.Web, server.GatewayAllow = fmt.Sprintf("https://publisher.invalid/#%x", list.Publisher), noPublisher{}, []netip.Prefix{allowed}
	return os.WriteFile(filepath.Join(server.Dir, listcopy.File), list.Marshal(), 0o600)
}
