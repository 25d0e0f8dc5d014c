package promises

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// digest turns a successful command's output into the values that are judged,
// and drops the bulk of attachments, exports and listings from the record.
func (c *call) digest() error {
	reads := c.Op == opRead || c.Op == opCopy || c.Op == opExport || c.Args[0] == "get"
	if c.Exit == exitNotCurrent && reads && (c.Want == nil || !slices.Contains(c.Want.Exits, c.Exit)) {
		// Any other error is judged by its own code.
		switch _, failure, failed := strings.Cut(c.Stderr, "error: "); {
		case !failed:
			c.Doubted, c.Exit = true, 0
		case strings.Contains(failure, "not found, but "):
			c.Doubted, c.Exit = true, exitNotFound
		case strings.Contains(failure, "part of the attachment has not reached this device"): // A record can arrive before it.
			c.Exit = exitNotFound
		}
	}
	if c.Exit != 0 {
		return nil
	}
	var export struct {
		Entries []struct {
			Path    string
			Trashed bool
			Fields  map[string]string
			Files   []struct{ Data []byte }
		}
	}
	var listing []struct{ Path, Field, Value string }
	var err error
	switch {
	case c.Op == opRead || c.Op == opCopy && c.Key != "":
		if strings.HasSuffix(c.Key, fileSuffix) {
			c.Stdout = fileDigest([]byte(c.Stdout))
		}
		c.Value = c.Stdout
		return nil
	case c.Op == opExport:
		err = json.Unmarshal([]byte(c.Stdout), &export)
	case c.Op == opCopy || c.Op == opHeld:
		err = json.Unmarshal([]byte(c.Stdout), &listing)
	default:
		return nil
	}
	if err != nil {
		return fmt.Errorf("%v: %w", c, err)
	}
	c.Stdout, c.State = "", map[string]string{}
	for _, e := range export.Entries {
		if !e.Trashed {
			c.State[e.Path] = e.Fields["password"]
			for _, f := range e.Files {
				c.State[e.Path+fileSuffix] = fileDigest(f.Data)
			}
		}
	}
	for _, e := range listing {
		switch {
		case c.Op == opCopy:
			c.State[e.Path] = ""
		case strings.HasPrefix(e.Field, "@file/"):
			c.State[e.Path+fileSuffix] = ""
		default:
			c.State[e.Path+e.Value] = ""
		}
	}
	return nil
}
