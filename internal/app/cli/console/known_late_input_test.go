package console

import (
	"bufio"
	"errors"
	"os"
	"testing"
	"time"

	"keystead.example/keystead/internal/knownbug"
)

func TestInputThatComesLateIsNoticed(t *testing.T) {
	stdin, feed, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer stdin.Close()
	defer feed.Close()
	defer func(was *os.File) { os.Stdin = was }(os.Stdin)
	os.Stdin = stdin
	c := &Console{ctx: t.Context(), stdin: bufio.NewReader(stdin)}

	began, write := time.Now(), time.AfterFunc(time.Minute, func() { _, _ = feed.WriteString("secret\n") })
	var wrong error
	if !c.HasInput() {
		wrong = errors.New("the pipe passes for empty")
	}
	if time.Since(began) < inputPatience/2 {
		t.Fatal("there was no wait for input")
	}
	write.Reset(inputPatience / 2)
	if !pipeHasInput(stdin, time.Now().Add(time.Minute)) || !c.HasInput() {
		t.Fatal("input that comes during the wait is missed")
	}
	knownbug.Shows(t, "add-generate-misses-late-input", wrong)
}
