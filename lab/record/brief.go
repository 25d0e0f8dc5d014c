package record

// Abridge gives what a record in brief keeps of a device's event, or nil. A very large fleet's full
// record would be mostly statements, connections and byte counts. What is left still shows all that
// a device saved, stored, called synced, rejected and accused, and what it held at the end.
// The writer adds one Links for each device, with its first servers.
func Abridge(event Body) Body {
	switch e := event.(type) {
	case *Commit:
		if len(e.Revisions)+len(e.Chunks)+len(e.Frontier) == 0 {
			return nil
		}
		return &Commit{Revisions: e.Revisions, Chunks: e.Chunks, Frontier: e.Frontier}
	case *Finding:
		if e.Kind == "diverged" || e.Kind == "stale" { // they accuse nobody, and only exchanges show whether they were due
			return nil
		}
	case *Current, *Traffic, *Silence, *Complaint, *Published, *Withdrawn:
		return nil
	}
	return event
}
