package console

import (
	"fmt"
	"io"
	"os"

	"keystead.example/keystead/internal/app/cli/progress"
)

// Open opens a file named on the command line; "-" is stdin.
func (c *Console) Open(name string) (io.ReadCloser, error) {
	if name == "-" {
		return io.NopCloser(c.stdin), nil
	}
	f, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	return &input{console: c, file: f}, nil
}

func (c *Console) ReadFile(name string, limit int64) ([]byte, error) {
	return Interruptible(c, func() ([]byte, error) {
		f, err := c.Open(name)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		data, err := io.ReadAll(io.LimitReader(f, limit+1))
		if int64(len(data)) > limit {
			return nil, fmt.Errorf("the input is over %d MiB", limit>>20)
		}
		return data, err
	})
}

// StreamFile hands a named file to use, showing progress under label.
func (c *Console) StreamFile(name, label string, use func(io.Reader) error) error {
	f, err := c.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	p := progress.Start(label)
	defer p.Stop()
	return use(io.TeeReader(stallable{c, f}, p))
}

// stallable is a reader, such as a pipe, that an interrupt must not wait for. After
// one, the buffer may still be written to.
type stallable struct {
	console *Console
	r       io.Reader
}

func (s stallable) Read(p []byte) (int, error) {
	return Interruptible(s.console, func() (int, error) { return s.r.Read(p) })
}
