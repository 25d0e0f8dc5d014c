package records

import (
	"iter"
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// The packages that draft edits read a State through these. They must change nothing that they are given.

// Change returns the change with this ID, or nil.
func (s *State) Change(id codec.ChangeID) *Change { return s.changes[id] }

// AllChanges yields every change, in no set order.
func (s *State) AllChanges() iter.Seq2[codec.ChangeID, *Change] { return maps.All(s.changes) }

// Twin returns the changes that have this very record ID, or nil. Shown returns the record in which the owner sees them.
func (s *State) Twin(id uint64) *Merged { return s.records[id] }

// AllTwins yields what Twin returns for each ID, in no set order.
func (s *State) AllTwins() iter.Seq2[uint64, *Merged] { return maps.All(s.records) }

// Family returns one member of a family, or nil.
func (s *State) Family(f codec.Family) *Merged { return s.families[f] }

// Families lists the families, in order.
func (s *State) Families() []codec.Family { return slices.Sorted(maps.Keys(s.families)) }

// ClaimsTo lists the visible records that claim a path in its normal spelling, its owner first.
func (s *State) ClaimsTo(path string) []*Merged { return s.paths[path] }

// Clock is the highest of any applied change.
func (s *State) Clock() uint64 { return s.clock }

// Tally is the sum of all records' counts.
func (s *State) Tally() Tally { return s.total }

// ID is that of its changes, or of one of its twins.
func (r *Merged) ID() uint64 { return r.id }

// Path is the one that it claims. State.ShownPath may give it another.
func (r *Merged) Path() string { return r.path }

// Visible reports whether the owner sees it, if only in the trash.
func (r *Merged) Visible() bool { return r.visible }

// Trashed reports whether it is in the trash.
func (r *Merged) Trashed() bool { return r.trashed }

// Archived reports whether it is in the archive.
func (r *Merged) Archived() bool { return r.archived }

// Hollow reports whether it is visible only so that the owner sees its reserves.
func (r *Merged) Hollow() bool { return r.hollow }

// Created is in Unix milliseconds.
func (r *Merged) Created() int64 { return r.created }

// Modified is in Unix milliseconds.
func (r *Merged) Modified() int64 { return r.modified }

// Live lists its changes that are not spent.
func (r *Merged) Live() []*Change { return r.live }

// Twins lists the records that it stands for, if there are several.
func (r *Merged) Twins() []*Merged { return r.twins }

// Tally is what it adds to the vault's counts.
func (r *Merged) Tally() Tally { return r.tally }

// ShownAs returns this record, or the one that stands for it and its twins.
func (r *Merged) ShownAs() *Merged { return r.shown }

// ID names it.
func (c *Change) ID() codec.ChangeID { return c.id }

// Alias is the other ID of a change that has come bare, or nil.
func (c *Change) Alias() *codec.ChangeID { return c.alias }

// Source is the revision that carried it.
func (c *Change) Source() *Source { return c.src }

// Raw is its encoding.
func (c *Change) Raw() []byte { return c.raw }

// DeadWrites has a bit for each write that has been replaced or purged.
func (c *Change) DeadWrites() uint64 { return c.dead }

// UnknownWrites has those of them that an unproven change lacked from the start.
func (c *Change) UnknownWrites() uint64 { return c.unknown }

// Spent reports whether all its writes are dead.
func (c *Change) Spent() bool { return c.spent }

// Outdated reports whether it is a copy that has given way to its original, or to what replaced that.
func (c *Change) Outdated() bool { return c.outdated }

// Void reports whether it is a copy of what a purge has erased.
func (c *Change) Void() bool { return c.void }

// Unproven reports whether it is bare or salvaged, and has not come as it was written.
func (c *Change) Unproven() bool { return c.unproven }

// Names reports whether another change is among its parents.
func (c *Change) Names(id codec.ChangeID) bool {
	return slices.Contains(slices.Collect(c.Header().ParentIDs()), id)
}
