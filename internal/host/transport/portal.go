package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"slices"

	"keystead.example/keystead/internal/proto/wire"
)

// webSiteAlerts are how a web site refuses our ClientHello: for its ciphers, version, host name or protocol. No server of ours sends them.
var webSiteAlerts = []tls.AlertError{40, 70, 112, 120}

// nameWebSite returns wire.ErrWebSite for a handshake that a web site has refused, and any other result as it is.
func nameWebSite(err error) error {
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && bytes.Equal(header.RecordHeader[:], []byte("HTTP/")) {
		return wire.ErrWebSite
	}
	// crypto/tls does not export the type of a received alert.
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" &&
		slices.ContainsFunc(webSiteAlerts, func(a tls.AlertError) bool { return a.Error() == alert.Err.Error() }) {
		return wire.ErrWebSite
	}
	return err
}
