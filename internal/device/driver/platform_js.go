package driver

import (
	"sync"

	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/webstore"
	"keystead.example/keystead/internal/host/webstore/indexeddb"
)

// The marks have a database of their own, so that they may outlast what befalls the vault's.
var siteStorage = sync.OnceValue(func() storage.Storage {
	return webstore.New(indexeddb.New("keystead"), indexeddb.New("keystead-state"))
})

// DefaultStorage keeps devices in the site's IndexedDB.
func DefaultStorage() storage.Storage { return siteStorage() }

// DefaultLinks reaches servers alone, by WebSocket, since a browser has no UDP.
func DefaultLinks(config paths.Config) Links {
	config.NoDiscovery, config.NoPunching, config.Listen, config.Peers, config.NoUDP = true, true, "", nil, true
	return paths.New(config)
}

// DefaultStateDir is only a name here.
func DefaultStateDir() (string, error) { return "state", nil }

// InBrowser says that every device made here is marked as a browser.
const InBrowser = true
