//go:build !linux

package link

import (
	"context"
	"errors"
	"io"
)

func run(context.Context, settings, io.Writer) error { return errors.New("this needs Linux") }
