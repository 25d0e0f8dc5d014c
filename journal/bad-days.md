# Edits on a bad day

**Problem.** The targets are a p99 of 1 s for an edit when 40% of the servers die, and for a wake when a third are silent. The simulator could not measure them, since its dead servers refuse at once. A real one that has lost power says nothing, and a dial hangs for 8 s.

**Method.** `go test ./test -run Survey -survey 100 -v` runs the library, with real servers, on a virtual clock. Computing takes no time, nothing is lost, and round trips are 40 to 150 ms.
