package cli

import (
	"io"
	"math"
	"os"

	"keystead.example/keystead/internal/app/cli/outfile"
	"keystead.example/keystead/internal/app/ops"
)

// download writes an operation's output stream to out.
func download[In any](a *app, out outfile.File, op ops.Op[In, ops.None], in In) error {
	if err := spareBackup(out); err != nil {
		return err
	}
	return out.Write("writing "+out.Name, func(w io.Writer) error {
		_, err := stream(a, op, in, ops.Streams{Out: w})
		return err
	})
}

// downloadSealed is download for an encrypted snapshot, during which the vault
// stands still. A pipe may be slow, so it is fed from a temporary file.
func downloadSealed[In any](a *app, out outfile.File, op ops.Op[In, ops.None], in In) error {
	if err := spareBackup(out); err != nil {
		return err
	}
	return a.writeSealed(out, func(w io.Writer) error {
		_, err := stream(a, op, in, ops.Streams{Out: w})
		return err
	})
}

func (a *app) writeSealed(out outfile.File, fill func(io.Writer) error) error {
	if out.Name != "-" {
		return out.Write("writing "+out.Name, fill)
	}
	spool, err := os.CreateTemp("", "keystead-*")
	if err != nil {
		return err
	}
	if os.Remove(spool.Name()) != nil { // Windows keeps the name of an open file
		defer os.Remove(spool.Name()) //nolint:errcheck // nothing more can be done
	}
	defer spool.Close()
	if err := fill(spool); err != nil {
		return err
	}
	if err := a.finish(); err != nil {
		return err
	}
	_, err = io.Copy(os.Stdout, io.NewSectionReader(spool, 0, math.MaxInt64))
	return err
}
