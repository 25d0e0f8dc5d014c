package transport

import (
	"net"

	"github.com/coder/websocket"
)

type webSocket struct {
	net.Conn
	ws *websocket.Conn
}

func (w *webSocket) release() {
	_ = w.ws.CloseNow()
	_ = w.Close()
}
