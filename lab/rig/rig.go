// Package rig builds and runs real programs, for the lab and the tests.
package rig

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
)

const module = "keystead.example/keystead/"

// Build puts the programs of some packages, such as "cmd/keystead", in dir.
// They come from the checkout in source, or from this one if that is empty.
func Build(ctx context.Context, source, dir string, packages ...string) error {
	args := []string{"build", "-o", dir + string(filepath.Separator)}
	if source != "" {
		args = append(args, "-trimpath") // so that the cache serves a checkout in a new temporary folder
	}
	for _, p := range packages {
		args = append(args, module+p)
	}
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir = source
	_, err := Output(cmd, "")
	return err
}

// Command prepares a program that is killed when ctx ends. On Linux it has no terminal, and dies with this process.
func Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.SysProcAttr = attributes()
	return cmd
}

// Output runs a command to its end, and returns its standard output. An error has its standard error, unless that went elsewhere.
func Output(cmd *exec.Cmd, stdin string) (string, error) {
	cmd.Stdin = strings.NewReader(stdin)
	out, err := cmd.Output()
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%v: %w: %s", cmd.Args, err, failed.Stderr)
	}
	return string(out), err
}
