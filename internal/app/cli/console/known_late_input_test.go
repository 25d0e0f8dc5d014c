package console

import (
	"bufio"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/knownbug"
)

func TestInputThatComesLateIsNoticed(t *testing.T) {
	run := func(delay time.Duration) (wrong error) {
		synctest.Test(t, func(t *testing.T) {
			stdin, feed := io.Pipe()
			defer stdin.Close()
			time.AfterFunc(delay, func() { _, _ = io.WriteString(feed, "secret\n") })
			if c := (&Console{ctx: t.Context(), stdin: bufio.NewReader(stdin)}); !c.HasInput() {
				wrong = errors.New("the pipe passes for empty")
			}
			time.Sleep(delay)
		})
		return wrong
	}
	if err := run(inputPatience / 2); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "add-generate-misses-late-input", run(2*inputPatience))
}
