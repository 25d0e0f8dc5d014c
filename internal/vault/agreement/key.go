package agreement

// LedgerKey is where the Meta table holds a Ledger's entries.
var LedgerKey = []byte("confirmed removals")
