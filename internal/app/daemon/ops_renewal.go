package daemon

import (
	"context"
	"time"

	"keystead.example/keystead"
)

// PlanRenewal does one round, which ends by the given time, and says what it brought.
var PlanRenewal = define("plan-renewal", needsKeys, func(ctx context.Context, s *session, deadline time.Time) (keystead.RenewalPlan, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	plan, err := s.vault.PlanRenewal(ctx)
	return plan, s.againIfClosing(err)
})
