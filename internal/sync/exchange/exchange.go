package exchange

import (
	"errors"
	"io"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/replica"
)

// Sizes.
const (
	// InlineLimit bounds the revisions, and apart from them the chunks, that ride along in a letter or a
	// check-in. More is offered, and fetched by ranges.
	InlineLimit = letters.InlineLimit
	// greetingLimit bounds the revisions in a greeting, which may find nobody there.
	greetingLimit = 4 << 10
	// livePage is the size of a page that a peer is offered, and maxLivePages how many it is offered at once.
	livePage     = 64 << 10
	maxLivePages = 128
	// Segment is the unit of a transfer. Ranges start at multiples of it.
	Segment = 4 << 10
	// MaxPiece bounds one range.
	MaxPiece = 256 << 10
)

// Exchange writes and reads one replica's letters.
type Exchange struct {
	arriving bool // see DeferSweep

	replica *replica.Replica
	// Muster goes into those for live paths.
	Muster format.MusterStage
	// ReadOwnSlots says that this process has read enough of the device's own slots. Until then its letters say that it has not.
	ReadOwnSlots bool

	rand   io.Reader
	serial uint64
	notes  map[format.DeviceID]*note
	names  map[named][]byte
	// digest is that of the latest statement, and of each one from digestFrom on.
	digest          format.Hash
	digestFrom      uint64
	digestHandovers uint8
	vouched         holding // the last that this device gave
	reported        holdings
	encoded         encodedItem
	paged           paged
	// deposited holds the latest deposits that were sent to each box. One may arrive after its connection has ended.
	deposited map[wire.Name][]wire.Mark
	// taken has the sizes of the parts that each box has said it holds.
	taken map[wire.Name]map[wire.PartID]int
	// read has the boxes that have shown all their slots since the last deposit.
	read map[wire.Name]bool
}

// note is what is remembered of a peer until the device stops.
type note struct {
	spellOut bool                       // it could not expand a short statement
	vouched  map[format.DeviceID]uint64 // per author, the number up to which that author says it holds its edits
	hinted   holding                    // the last that it gave
	offered  map[format.Hash]*Parcel
}

// New returns a replica's exchange. Call Begin once the replica has been filled.
func New(r *replica.Replica, rand io.Reader) *Exchange {
	x := &Exchange{
		replica: r, rand: rand, notes: map[format.DeviceID]*note{}, names: map[named][]byte{},
		deposited: map[wire.Name][]wire.Mark{}, taken: map[wire.Name]map[wire.PartID]int{}, read: map[wire.Name]bool{},
	}
	if r != nil {
		r.SetPartReader(x.readSealed)
	}
	return x
}

// Begin takes what the replica holds to be no news.
func (x *Exchange) Begin() {
	x.reported = x.holdings()
	x.vouched = x.holdersOf(x.replica.Graph().Top(x.replica.ID()))
}

func (x *Exchange) note(p *replica.Peer) *note {
	if x.notes[p.ID] == nil {
		x.notes[p.ID] = &note{vouched: map[format.DeviceID]uint64{}}
	}
	return x.notes[p.ID]
}

// Peer returns a paired peer, or nil.
func (x *Exchange) Peer(id format.DeviceID) *replica.Peer {
	for _, p := range x.replica.Peers.All() {
		if p.ID == id {
			return p
		}
	}
	return nil
}

// Letter starts a letter with this device's statement and needs. A request gets a new serial.
func (x *Exchange) Letter(purpose format.Purpose) *format.Letter {
	letter := &format.Letter{Purpose: purpose, Statement: x.replica.Statement().Raw, Want: x.replica.Offers.WantedChunks(), Marks: x.replica.Branches.Hints(), Copied: x.Copied()}
	letter.Copy, letter.LevelWith, letter.Disowned = x.replica.Rollback.Copy(), x.replica.Rollback.LevelWith(), x.replica.Rollback.Disowned()
	if purpose != format.Tell {
		x.serial++
		letter.Serial = x.serial
	}
	if purpose == format.Pull && slices.ContainsFunc(x.replica.Peers.All(), x.otherActs) || purpose == format.Ask && x.replica.Joining() {
		x.replica.Offers.ListActs(letter)
	}
	letter.Lacks, letter.Handovers = x.replica.Offers.Lacks(x.serial), x.replica.Editions.Handovers()
	letter.SlotsUnread, letter.SlotsOwed = !x.ReadOwnSlots, x.replica.Places.OwesOwnSlots()
	letter.Outsiders, letter.Swept = x.replica.Strangers.Outsiders(), x.replica.Places.Word()
	return letter
}

func (x *Exchange) otherActs(p *replica.Peer) bool {
	return p.Stated.Roster != x.replica.Roster().Digest
}

// SealFull closes a letter for readers that cannot ask about it.
func (x *Exchange) SealFull(letter *format.Letter, readers ...*replica.Peer) []byte {
	keys := make([]format.PublicKey, len(readers))
	for i, p := range readers {
		keys[i] = p.LinkDH
	}
	return x.replica.Envelopes.Seal(letter, keys...)
}

// SealLive closes a letter for a live path. Its statement leaves out what all the readers should know, and
// the revisions in enclosed.
func (x *Exchange) SealLive(letter *format.Letter, enclosed []*history.Node, readers ...*replica.Peer) []byte {
	letter.Muster = x.Muster
	needsAll := func(p *replica.Peer) bool { return x.note(p).spellOut || p.Stranger || p.Stated.Outdated() }
	if letter.Statement == nil || slices.ContainsFunc(readers, needsAll) {
		return x.SealFull(letter, readers...)
	}
	var members []format.DeviceID
	if !slices.ContainsFunc(readers, x.otherActs) {
		members = x.replica.Peers.MemberIDs()
	}
	known := func(tip format.Ref) bool {
		n := x.replica.Graph().Get(tip.Hash)
		lacks := func(p *replica.Peer) bool {
			return !slices.Contains(p.Frontier, tip) && (n == nil || n.Pos > p.Spared)
		}
		return x.replica.Graph().Repeats(tip.Author) < tip.Seq && (slices.Contains(enclosed, n) || !slices.ContainsFunc(readers, lacks))
	}
	short := *letter
	short.Statement, short.Short = nil, x.replica.Statements.Last().Shorten(members, known)
	return x.SealFull(&short, readers...)
}

// OpenLive opens an envelope from a live path. If its statement is short and cannot be expanded, the mail
// has none, and unexpanded says so: its sender must be asked to spell it out.
func (x *Exchange) OpenLive(envelope []byte) (m *replica.Mail, unexpanded bool, err error) {
	m, err = x.replica.Envelopes.Open(envelope)
	if err != nil || m.Letter == nil {
		return m, false, err
	}
	if m.Short != nil {
		err = x.expand(m)
	}
	if errors.Is(err, format.ErrUnexpanded) {
		return m, true, nil
	}
	return m, false, err
}

// expand fills in a letter's short statement.
func (x *Exchange) expand(m *replica.Mail) (err error) {
	var stated []format.Ref
	if p := x.Peer(m.Short.Rest.Device); p != nil {
		stated = p.Frontier
	}
	m.Stated, err = m.Short.Expand(x.replica.Vault(), x.replica.Peers.MemberIDs(), func(author format.DeviceID, seq uint64) format.Hash {
		for _, r := range m.Enclosed() {
			if r.Author == author && r.Seq == seq {
				return r.Hash
			}
		}
		if i := slices.IndexFunc(stated, func(r format.Ref) bool { return r.Author == author && r.Seq == seq }); i >= 0 {
			return stated[i].Hash
		}
		return x.replica.Graph().HashAt(author, seq)
	})
	if err == nil {
		x.replica.Trust.Complete(m.Stated)
	}
	return err
}

// SetSpellOut says whether a peer needs statements in full.
func (x *Exchange) SetSpellOut(p *replica.Peer, full bool) { x.note(p).spellOut = full }
