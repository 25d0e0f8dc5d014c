package rig

import (
	"context"
	"strings"
	"testing"
)

func TestOutputSaysWhyAProgramFailed(t *testing.T) {
	out, err := Output(Command(t.Context(), "sh", "-c", "cat; echo $((6*7)) >&2; exit 3"), "given")
	if out != "given" || err == nil || !strings.Contains(err.Error(), "42") {
		t.Errorf("got %q and %v", out, err)
	}
}

func TestTheLastLineOutlastsItsProgram(t *testing.T) {
	p := Background(t, Command(t.Context(), "echo", "last"))
	if err := p.Wait(); err != nil {
		t.Fatal(err)
	}
	if line, err := p.Line(); line != "last" || err != nil {
		t.Errorf("got %q and %v", line, err)
	}
}

func TestAProgramEndsWithItsTest(t *testing.T) {
	var p *Process
	t.Run("inner", func(t *testing.T) { p = Background(t, Command(context.Background(), "sleep", "600")) })
	select {
	case <-p.Done():
	default:
		p.Kill()
		t.Error("it was still running")
	}
}
