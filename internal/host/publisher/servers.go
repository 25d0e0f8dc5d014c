package publisher

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// nextAfter is how long a server has before the next is asked too, and atOnce how many are asked together at most.
	nextAfter, atOnce = 500 * time.Millisecond, 8
	// A server has connectWithin to answer Hello. The edition may then take as long as a slow link needs.
	connectWithin = 5 * time.Second
)

var errNoEdition = errors.New("it has no edition to hand on")

// FromServers asks servers in turn for an edition that follows own. It ends with the first such, or once enough of them have
// said that own is the latest, or an earlier one. answered counts those. Any server may lie, so later is checked as a publisher's would be.
func FromServers(ctx context.Context, dialer transport.Dialer, servers []wire.Server, own *serverlist.List, enough int) (later *serverlist.List, answered int) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outline, results := own.Outline(), make(chan *serverlist.List, len(servers))
	for open := 0; answered < enough && ctx.Err() == nil && open+len(servers) > 0; {
		var next <-chan time.Time
		if len(servers) > 0 && open < atOnce {
			server := servers[0]
			asking.Go(func() {
				list, _ := fromServer(ctx, dialer, server, own, outline) // Most that fail have only left the list.
				results <- list
			})
			open, servers, next = open+1, servers[1:], time.After(nextAfter)
		}
		select {
		case <-next:
		case list := <-results:
			if open--; list == nil {
				break
			}
			if err := list.MayFollow(own); err == nil {
				return list, answered + 1
			} else if errors.Is(err, serverlist.ErrOlder) {
				answered++
			}
		}
	}
	return nil, answered
}

func fromServer(ctx context.Context, dialer transport.Dialer, server wire.Server, own *serverlist.List, outline []byte) (*serverlist.List, error) {
	var channel wire.Name
	_, _ = rand.Read(channel[:]) // not the vault's, whose traffic this connection would be sent
	dialling, cancel := context.WithTimeout(ctx, connectWithin)
	defer cancel()
	dialer.CanWait = true
	conn, err := dialer.Connect(dialling, server, channel)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if _, err := conn.Write(wire.Append(nil, &wire.AskEdition{Outline: outline})); err != nil {
		return nil, err
	}
	message, err := wire.Read(conn)
	if err != nil {
		return nil, err
	}
	if answer, ok := message.(*wire.Edition); ok && len(answer.Data) > 0 {
		return own.Apply(answer.Data)
	}
	return nil, errNoEdition
}
