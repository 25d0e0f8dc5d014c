package daemon

import (
	"context"

	"keystead.example/keystead/internal/host/transport"
)

// Proxy returns the proxy in the host's environment, without its password, or "" if it has none.
var Proxy = define("proxy", worksLocked, func(context.Context, *session, None) (string, error) {
	_, proxy := transport.DescribeProxy()
	return proxy, nil
})
