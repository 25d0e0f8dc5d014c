package replica

import (
	"keystead.example/keystead/internal/vault/editions"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

const Alarm = findings.Alarm
const Contested = findings.Contested
const CrossedRolls = findings.CrossedRolls
const CutEdit = findings.CutEdit
const Disputed = findings.Disputed
const Diverged = findings.Diverged
const Equivocation = findings.Equivocation
const ErasedEarly = findings.ErasedEarly

type Finding = findings.Finding

const Info = findings.Info

type Kind = findings.Kind

const LateKeep = findings.LateKeep
const MadeUp = findings.MadeUp
const MaxFindings = findings.MaxFindings
const Membership = findings.Membership
const Outdated = findings.Outdated
const Recovered = findings.Recovered
const Restored = findings.Restored
const Rolled = findings.Rolled
const ServerFault = findings.ServerFault
const ServerRefusal = findings.ServerRefusal
const ServerReset = findings.ServerReset
const Stale = findings.Stale
const Unpaired = findings.Unpaired
const Warning = findings.Warning

var ActSize = trust.ActSize
var Asker = peers.Asker

const PurgePatience = peers.PurgePatience

type EditionFetch = editions.Fetch
