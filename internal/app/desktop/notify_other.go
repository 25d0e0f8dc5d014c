//go:build !windows

package desktop

import (
	"context"
	"fmt"
	"os/exec"
	"runtime"
	"time"
)

const notifyTimeout = 10 * time.Second

func notifier(ctx context.Context) *exec.Cmd {
	if runtime.GOOS == "darwin" {
		return exec.CommandContext(ctx, "osascript", "-e", `display notification "`+body+`" with title "`+title+`"`)
	}
	return exec.CommandContext(ctx, "notify-send", "--urgency=critical", "--app-name=Keystead", title, body)
}

// CanNotify fails if the program that shows notifications is missing.
func CanNotify() error { return notifier(context.Background()).Err }

func notify(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, notifyTimeout)
	defer cancel()
	return run(notifier(ctx))
}

func run(cmd *exec.Cmd) error {
	if said, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd.Args[0], err, said)
	}
	return nil
}
