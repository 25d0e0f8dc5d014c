package rejections

import (
	"errors"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/sync/core"
)

func TestARejectionIsLoggedOnceAndThenCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var text strings.Builder
		log := New(slog.New(slog.NewTextHandler(&text, nil)))
		for range 100 {
			log.Add([]core.Rejection{{Err: errors.New("forged")}})
		}
		time.Sleep(3 * rejectionPeriod)
		log.Stop()
		counts := regexp.MustCompile(`count=\d+`).FindAllString(text.String(), -1)
		if !slices.Equal(counts, []string{"count=1", "count=99"}) {
			t.Errorf("the log is:\n%s", text.String())
		}
	})
}
