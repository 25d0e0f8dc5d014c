package console

import (
	"bufio"
	"errors"
	"strings"
	"testing"
)

func TestOnlyYesConfirms(t *testing.T) {
	for typed, want := range map[string]error{"y\n": nil, "YES\r\n": nil, "y": nil, "": ErrDeclined, "\ny\n": ErrDeclined, "yet\n": ErrDeclined} {
		c := &Console{ctx: t.Context(), stdin: bufio.NewReader(strings.NewReader(typed))}
		if err := c.Confirm(false, "Go on?"); !errors.Is(err, want) {
			t.Errorf("%q gave %v", typed, err)
		}
	}
}
