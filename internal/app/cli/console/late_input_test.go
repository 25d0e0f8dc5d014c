package console

import (
	"bufio"
	"os"
	"testing"
	"time"
)

func TestASilentPipeIsWaitedForAndThenLeftAlone(t *testing.T) {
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
	if c.HasInput() {
		t.Fatal("a pipe that stays silent has input")
	}
	if time.Since(began) < inputPatience/2 {
		t.Fatal("there was no wait for input")
	}
	write.Reset(inputPatience / 2)
	if !pipeHasInput(stdin, time.Now().Add(time.Minute)) || !c.HasInput() {
		t.Fatal("input that comes during the wait is missed")
	}
	if line, err := c.ReadLine(); line != "secret" {
		t.Errorf("the late input was taken: %q, %v", line, err)
	}
}
