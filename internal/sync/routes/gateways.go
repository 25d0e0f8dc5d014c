package routes

import (
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica"
)

// GatewayCache spares a device ranking its list at every change of its paths. The zero value is ready.
type GatewayCache struct {
	list   *serverlist.List
	secret crypt.Secret
	paths  []wire.Path
}

// Of returns the Gateways of the place where a replica's vault meets now.
func (g *GatewayCache) Of(r *replica.Replica, canDial func(wire.Server) bool) []wire.Path {
	list := r.Editions.Servers()
	if secret, _ := r.Places.Rendezvous(); list != g.list || secret != g.secret {
		if *g = (GatewayCache{list: list, secret: secret}); list != nil && list.AnyCan(serverlist.Gateway) {
			g.paths = Gateways(secret, list, canDial)
		}
	}
	return g.paths
}
