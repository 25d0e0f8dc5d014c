package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
)

// spares are devices that run `init`, `set` and `passphrase change`, each in a new folder.
type spares struct {
	made      int
	unchecked []*spare
}

type spare struct {
	dir  string
	done int // how many of the commands have succeeded
}

const firstPassphrase, secondPassphrase = "the first passphrase", "the second passphrase"

var spareSteps = []Command{
	{Args: []string{"init", "--name", "spare"}},
	{Args: []string{"set", "record"}, Input: []byte("value")},
	{Args: []string{"passphrase", "change"}, Input: []byte(secondPassphrase)},
}

func (s *spare) step(ctx context.Context, m *machine) error {
	c := spareSteps[s.done]
	c.Dir, c.Passphrase = s.dir, firstPassphrase
	_, err := m.run(ctx, c)
	if err == nil {
		s.done++
	}
	return err
}

func (l *spares) load(ctx context.Context, m *machine, _ *rand.Rand) (err error) {
	for err == nil {
		l.made++
		s := &spare{dir: fmt.Sprintf("spare%d/share/keystead/device", l.made)}
		for l.unchecked = append(l.unchecked, s); err == nil && s.done < len(spareSteps); {
			err = s.step(ctx, m)
		}
	}
	return err
}

func (l *spares) check(ctx context.Context, m *machine) error {
	for ; len(l.unchecked) > 0; l.unchecked = l.unchecked[1:] {
		s := l.unchecked[0]
		if err := s.check(ctx, m); err != nil {
			return fmt.Errorf("%s, after %d commands: %w", s.dir, s.done, err)
		}
	}
	return nil
}

func (s *spare) check(ctx context.Context, m *machine) error {
	_, err := status(ctx, m, s.dir)
	if s.done == 0 && exitCode(err) == 1 && strings.Contains(err.Error(), "no vault") {
		return s.step(ctx, m) // What an unfinished init left must not be in the way.
	} else if err != nil {
		return err
	}
	get := Command{Dir: s.dir, Passphrase: firstPassphrase, Args: []string{"get", "record"}}
	var value []byte
	if s.done < 3 {
		value, err = m.run(ctx, get)
	}
	if s.done == 3 || s.done == 2 && exitCode(err) == wrongPassphrase {
		get.Passphrase = secondPassphrase
		value, err = m.run(ctx, get)
	}
	if s.done < 2 && exitCode(err) == notFound {
		return nil
	} else if err == nil && string(value) != "value" {
		return fmt.Errorf("its record holds %q", value)
	}
	return err
}
