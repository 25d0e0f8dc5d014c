package sim

// plantedInRecords breaks the rules for unproven changes and purges that docs/spec/records.md gives. The tests of
// internal/vault/records or a scenario must catch each.
var plantedInRecords = []bug{
	{"given-up edit brings back purged history", "vault/records/twins.go", "erased: s.purgedUpTo(id), ", ""},
	{"unproven change's gaps count as deaths", "vault/records/merge.go", "dead, forgotten := c.dead&^c.unknown, uint64(0)", "dead, forgotten := c.dead, uint64(0)"},
	{"unproven change merged first", "vault/records/load.go", "		if c.unproven {\n", "		if false {\n"},
	{"spent unproven change forgotten", "vault/records/packing.go", " || c.unknown != 0", ""},
	{"tombstones forgotten", "vault/records/unproven.go", "if len(kept) == 0 {", "if len(kept) >= 0 {"},
	{"late original keeps purged history", "vault/records/merge.go", "forgotten = struck", "_ = struck"},
	{"purge passes over what an unproven change lacks", "vault/records/merge.go", "(^p.dead | p.unknown)", "^p.dead"},
	{"purged history kept from another snapshot", "vault/records/merge.go", "forgotten = c.Blanks() &^ c.unknown", "_ = forgotten"},
	{"stand-in keeps its hash when lifted", "vault/records/snapshot.go", "if c.standIn && base.Lifted", "if false && base.Lifted"},
	{"stand-in answers to one ID", "vault/records/standin.go", "range s.waiting[*alias] {", "range s.waiting[*alias][:0] {"},
	{"stand-in stays beside its original", "vault/records/merge.go", "	s.unmask(c)\n", ""},
	{"only one held source remembered", "vault/records/merge.go", "c.also = slices.Insert(slices.Clone(c.also), i, src)", "_ = i"},
	{"snapshot drops what it did without", "vault/records/lacks.go", "if len(l) == 0 || saw == nil {", "if true {"},
	{"salvaged and purged value not remembered", "vault/records/packing.go", "c.copied || c.unproven {", "c.copied {"},
	{"tombstones on holes forgotten", "vault/records/unproven.go", " || s.hasHoles", ""},
	{"purge leaves what it names as history", "vault/records/erased.go", "p.erased = p.Header().All()", ""},
	{"broken line leads to another record", "vault/records/ancestors.go", "slices.Contains(l.twins, h.Record) && ", ""},
	{"held copy of a hole passes on no tombstone", "vault/records/salvage.go", "known.copied && !known.Applied()", "false"},
	{"history of a hole outlives a purge", "vault/records/snapshot.go", "c.forgetHistoryIfIn(theirLacks)", ""},
	{"purge names only live changes", "vault/records/edit/purge.go", "r.Remembers(w) || ", ""},
	{"purge misses a held twin", "vault/records/edit/purge.go", " != nil {\n\t\t\t\tif twin", " != nil && false {\n\t\t\t\tif twin"},
	{"salvaged value forgets its absent ancestors", "vault/records/salvage.go", "return s.changes[id] != nil })", "return true })"},
	{"copy of a given-up edit left out", "vault/records/load.go", " && !merged.lacks[b.Original]", ""},
}
