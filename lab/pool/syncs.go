package pool

import (
	"errors"
	"regexp"
	"strconv"
	"time"

	"keystead.example/keystead"
)

// A sync may say that it has heard too few mailboxes only if the lab has spoilt more of those than it can do without.

var (
	shortOfMailboxes = regexp.MustCompile(`needs (\d+) of (\d+) mailbox[^;]*`)
	loopbackAddress  = regexp.MustCompile(`127\.[\d.]+:\d+`)
)

// unwellSince reports whether a server has had a fault at any moment since then. One that has lied counts for good.
func (r *run) unwellSince(addr string, since time.Time) bool {
	mended, spoilt := r.mended.Load(addr)
	return spoilt && (mended.(time.Time).IsZero() || mended.(time.Time).After(since))
}

// judgeSync returns the figure to which a sync belongs.
func (r *run) judgeSync(vault string, began time.Time, err error) string {
	if !errors.Is(err, keystead.ErrUnreached) {
		if errors.Is(err, keystead.ErrBehind) {
			return "a sync ends, and says that it is behind"
		}
		return "a sync ends, having heard enough mailboxes"
	}
	shortfalls := shortOfMailboxes.FindAllStringSubmatch(err.Error(), -1)
	forNothing := len(shortfalls) == 0
	for _, short := range shortfalls {
		needed, _ := strconv.Atoi(short[1]) // They are digits.
		well, _ := strconv.Atoi(short[2])
		for _, addr := range loopbackAddress.FindAllString(short[0], -1) {
			if r.unwellSince(addr, began) {
				well--
			}
		}
		forNothing = forNothing || well >= needed
	}
	if forNothing {
		r.violated("%s: a sync has failed, though enough of its mailboxes are well: %v", vault, err)
		return "a sync fails for nothing"
	}
	return "a sync fails, since too many of its mailboxes are down"
}
