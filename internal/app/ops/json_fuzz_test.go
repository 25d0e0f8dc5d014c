package ops

import (
	"encoding/json"
	"errors"
	"testing"

	"keystead.example/keystead"
)

func FuzzChanges(f *testing.F) {
	f.Add(`[{"path":"bank","set":{"password":"one"}}]`)
	f.Fuzz(func(t *testing.T, text string) {
		err := ParseJSON(text, new([]keystead.Change))
		if err != nil && !errors.Is(err, keystead.ErrInvalid) || err == nil && !json.Valid([]byte(text)) {
			t.Fatalf("got %v", err)
		}
	})
}
