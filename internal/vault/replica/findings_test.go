package replica

import (
	"fmt"
	"testing"
)

// Evidence against a server is reported once, so a finding that shared its ID would be lost.
func TestFindingsThatShare32BitsStayApart(t *testing.T) {
	c := New(Config{Wall: func() int64 { return 1 }})
	seen := map[string]Finding{}
	for i := 0; len(c.findings) == 0; i++ {
		f := Finding{Kind: ServerFault, Server: fmt.Sprint("s", i)}
		prefix := f.id()[:8]
		if earlier, collides := seen[prefix]; collides {
			c.Report(earlier)
			c.Report(f)
		}
		seen[prefix] = f
	}
	if len(c.Findings()) != 2 {
		t.Fatal("one finding swallowed the other")
	}
}
