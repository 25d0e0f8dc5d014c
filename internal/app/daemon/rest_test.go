package daemon

import "testing"

func TestRestComesInAPauseAfterGrowth(t *testing.T) {
	const kiB, miB = 1 << 10, 1 << 20
	for _, c := range []struct {
		what   string
		now    usage
		rested uint64
		due    bool
	}{
		{"small", usage{30 * kiB, 17 * miB}, 0, false},
		{"large and busy", usage{5 * miB, 60 * miB}, 12 * miB, false},
		{"large and quiet", usage{30 * kiB, 19 * miB}, 12 * miB, true},
		{"as small as it gets", usage{30 * kiB, 25*miB + 100*kiB}, 25 * miB, false},
		{"grown from there", usage{30 * kiB, 27 * miB}, 25 * miB, true},
	} {
		if c.now.restDue(usage{}, usage{resident: c.rested}) != c.due {
			t.Errorf("%s: want %v", c.what, c.due)
		}
	}
	if u := currentUsage(); u.allocated == 0 || u.resident < miB || u.resident > 4096*miB {
		t.Errorf("this process is said to use %+v", u)
	}
}
