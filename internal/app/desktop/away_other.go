//go:build !linux

package desktop

import (
	"context"
	"log/slog"
)

// WhenAway hears of nothing on this system. Auto-lock still counts the time asleep.
func WhenAway(context.Context, *slog.Logger, func()) {}
