package main

import (
	"testing"
	"time"

	"github.com/weppos/publicsuffix-go/publicsuffix"
)

func TestAReleaseRefusesAnOldList(t *testing.T) {
	released := time.Date(2030, 6, 1, 0, 0, 0, 0, time.UTC)
	for version, isFresh := range map[string]bool{
		"PSL version 0a (Mon Feb  4 10:00:00 2030)": true,
		"PSL version 0a (Mon Jan 28 10:00:00 2030)": false,
		"PSL version 0a": false,
	} {
		if err := checkAge(version, released, 120); (err == nil) != isFresh {
			t.Errorf("%s: %v", version, err)
		}
	}
	if err := checkAge(publicsuffix.ListVersion, time.Time{}, 120); err != nil {
		t.Errorf("the date of the list in use cannot be read: %v", err)
	}
}
