//go:build !linux

package promises

import (
	"context"
	"errors"
	"io"
)

func run(context.Context, options, io.Writer) (*history, error) {
	return nil, errors.New("this needs Linux")
}
