package servers

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/vault/local"
)

// In scripts the mailboxes on standby bring the news first. The visit is for a notice that one of those drops.
func TestHomeIsVisitedEverySixHours(t *testing.T) {
	pl := &Places{state: &StoredVisits{VisitedHome: 1}, local: &local.Store{}}
	for later, owed := range map[time.Duration]bool{6*time.Hour - time.Minute: false, 6*time.Hour + time.Minute: true} {
		if pl.local.Wall = later.Milliseconds(); pl.VisitsHome() != owed {
			t.Errorf("after %v, a visit is due: %v", later, !owed)
		}
	}
}
