package child

import (
	"errors"
	"strings"
	"testing"
)

var echo = Role{Name: "echo", Run: func(parent *Pipe) error {
	for {
		var text string
		if err := parent.Receive(&text); err != nil {
			return err
		}
		if text == "fail" {
			return errors.New("as asked")
		}
		if err := parent.Send(text); err != nil {
			return err
		}
	}
}}

func TestMain(m *testing.M) {
	Main(echo)
	m.Run()
}

func TestChildAnswersAndItsFailureIsQuoted(t *testing.T) {
	p, err := echo.Start("hello")
	if err != nil {
		t.Fatal(err)
	}
	defer p.Kill()
	var got string
	if err := p.Receive(&got); err != nil || got != "hello" {
		t.Fatalf("got %q, %v", got, err)
	}
	if err := p.Send("fail"); err != nil {
		t.Fatal(err)
	}
	if err := p.Wait(); err == nil || !strings.Contains(err.Error(), "echo: as asked") {
		t.Fatalf("got %v", err)
	}
	if p.Receive(&got) == nil {
		t.Fatal("a dead child answered")
	}
}
