//go:build !linux

package transport

import "context"

// WatchAddrs returns at once, since only Linux is listened to.
func WatchAddrs(context.Context, func()) {}
