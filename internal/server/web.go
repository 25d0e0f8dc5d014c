package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"

	"keystead.example/keystead/internal/proto/wire"
)

// This file lets browsers share the port of all other devices. A browser comes with a web site's TLS and asks for a
// WebSocket, inside which it opens the pinned TLS. From its first byte it is held to the same limits as any connection.

// ourALPN is how a ClientHello names the protocol. Its length byte tells it from a host name that has the word.
var ourALPN = append([]byte{byte(len(wire.ALPN))}, wire.ALPN...)

// speaksOurs needs no parser, since a client gains nothing by a false match.
func speaksOurs(hello []byte) bool { return bytes.Contains(hello, ourALPN) }

// web is the listener from which an http.Server takes visits.
type web struct {
	tls    *tls.Config
	visits chan net.Conn
	closed context.Context
}

func (w *web) Accept() (net.Conn, error) {
	select {
	case v := <-w.visits:
		return v, nil
	case <-w.closed.Done():
		return nil, net.ErrClosed
	}
}

func (*web) Close() error   { return nil }
func (*web) Addr() net.Addr { return &net.TCPAddr{} }

// visit is a connection that has not become a WebSocket yet.
type visit struct {
	net.Conn
	stream   *stream
	upgraded chan net.Conn
}

func (v *visit) Close() error {
	v.stream.stop()
	return nil
}

func (s *Server) serveWeb() {
	type visitKey struct{}
	site := http.Server{ //nolint:gosec // The sweep ends a visit that dawdles.
		MaxHeaderBytes: chunkSize, ErrorLog: slog.NewLogLogger(s.log.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, visitKey{}, c.(*tls.Conn).NetConn())
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			v := r.Context().Value(visitKey{}).(*visit)
			if ws, err := v.stream.upgrade(w, r); err == nil {
				v.upgraded <- ws
			}
		}),
	}
	site.SetKeepAlivesEnabled(false)
	_ = site.Serve(s.web) // Only closing ends it.
}

// sort serves a connection that may be a browser's.
func (st *stream) sort(nc net.Conn) {
	context.AfterFunc(st.ctx, func() { _ = nc.Close() })
	place := st.awaitPlace()
	if place == nil {
		st.end()
		return
	}
	inner, err := st.unwrap(st.conn.server.billed(nc))
	if st.conn.endHandshake(place, err); err != nil {
		st.end()
		return
	}
	st.start(inner)
}

// unwrap returns the stream in which the pinned TLS runs.
func (st *stream) unwrap(nc net.Conn) (net.Conn, error) {
	hello, err := firstRecord(nc)
	if err != nil {
		return nil, err
	}
	if nc = (replayed{nc, io.MultiReader(bytes.NewReader(hello), nc)}); speaksOurs(hello) {
		return nc, nil
	}
	w, v := st.conn.server.web, &visit{nc, st, make(chan net.Conn, 1)}
	select {
	case w.visits <- tls.Server(v, w.tls):
	case <-st.ctx.Done():
	}
	select {
	case ws := <-v.upgraded:
		return ws, nil
	case <-st.ctx.Done():
		return nil, st.ctx.Err()
	}
}

// firstRecord reads the TLS record that holds a ClientHello. Of anything else it reads only the start, for TLS to refuse.
func firstRecord(r io.Reader) ([]byte, error) {
	const headerSize, typeHandshake = 5, 22
	record := make([]byte, headerSize)
	if _, err := io.ReadFull(r, record); err != nil || record[0] != typeHandshake {
		return record, err
	}
	record = slices.Concat(record, make([]byte, min(binary.BigEndian.Uint16(record[3:]), maxHandshakeBytes)))
	_, err := io.ReadFull(r, record[headerSize:])
	return record, err
}

// replayed is a connection whose first bytes are read again.
type replayed struct {
	net.Conn
	from io.Reader
}

func (r replayed) Read(p []byte) (int, error) { return r.from.Read(p) }
