# A server's line replaces another's in silence

State: fixed

A line with a key that was listed, and another address and operator, took that server off the list. `list add` printed only the totals. It now says whose entry it has replaced, and drops that operator's vouch.

`server/servercmd/testdata/charter.txtar` holds that. It was written with the fix, and was not run without it.
