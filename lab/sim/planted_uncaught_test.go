package sim

// uncaught names the planted bugs that nothing is known to catch. Each is tried only with what was written to catch it.
var uncaught = []string{
	"suspect snapshot merged twice",
	"hearsay hides a suspect snapshot's value",
	"purge of what a missed seal has is forgotten",
	"checkpoint waits for an erased seal",
	"history of a hole outlives a purge",
	"copy of a given-up edit left out",
	"salvaged values merged only once",
	"recovery spares unknown devices",
	"ended attachment stays local-only",
	"locked device silent on doubted values",
	"salvaged value forgets its absent ancestors",
	"lost-attachment-is-not-local-only in replica/synced.go",
	"sleeper-misses-a-renewal-on-relays in schedule/strangers.go",
	"removed-after-a-reply in exchange/deposit.go",
	"attachment-goes-up-once in schedule/serve.go",
}
