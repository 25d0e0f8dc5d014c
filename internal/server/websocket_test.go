package server

import (
	"net/http"
	"testing"

	"github.com/coder/websocket"
)

func TestAWebSocketMayComeFromAnyOrigin(t *testing.T) {
	r := newRig(t, "websocket", Config{})
	for _, origin := range []string{"https://vault.example", "moz-extension://0b5c6f2e", "null"} {
		ws, _, err := websocket.Dial(t.Context(), r.addr, &websocket.DialOptions{HTTPHeader: http.Header{"Origin": {origin}}}) //nolint:bodyclose // Dial closes it.
		if err != nil {
			t.Fatalf("from %s: %v", origin, err)
		}
		_ = ws.CloseNow()
	}
}
