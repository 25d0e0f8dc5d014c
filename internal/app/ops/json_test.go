package ops

import (
	"context"
	"errors"
	"testing"

	"keystead.example/keystead"
)

// echo answers each Get with a record at the path that was asked for, and counts the calls.
type echo struct{ calls int }

func (e *echo) Call(_ context.Context, r Request) error {
	e.calls++
	*r.Out.(*keystead.Record) = keystead.Record{Path: *r.In.(*string), Fields: map[string]string{"key": "\xff"}}
	return nil
}

func TestOnlyAnAllowedOperationWithGoodInputRuns(t *testing.T) {
	allowed, vault := Allowed{Get.Row}, new(echo)
	for _, bad := range [][2]string{{"delete", `"bank"`}, {"nothing", `"bank"`}, {"get", `bank`}, {"get", `"\ud83d"`}} {
		if _, err := allowed.Call(t.Context(), vault, bad[0], bad[1]); !errors.Is(err, keystead.ErrInvalid) || vault.calls > 0 {
			t.Fatalf("%s: %v after %d calls", bad, err, vault.calls)
		}
	}
	var got record
	text, err := allowed.Call(t.Context(), vault, "get", `"bank"`)
	if err = errors.Join(err, ParseJSON(text, &got)); err != nil || got.Path != "bank" || string(got.Binary["key"]) != "\xff" {
		t.Errorf("got %s, %v", text, err)
	}
}

func TestOnlyAStructsKeysAreReadWithoutRegardToCase(t *testing.T) {
	type Inner struct {
		Seen map[string]string `json:"seen,omitempty"`
	}
	var into []struct {
		Inner
		Fields *struct{ URL string }
	}
	for text, valid := range map[string]bool{
		`[{"SEEN": {"url": "a", "URL": "b"}}]`:   true,
		`[{"seen": {"url": "a", "url": "b"}}]`:   false,
		`[{"seen": {"url": null}}]`:              false,
		`[{"fields": {"url": "a", "URL": "b"}}]`: false,
	} {
		if err := ParseJSON(text, &into); (err == nil) != valid {
			t.Errorf("%s: %v", text, err)
		}
	}
}
