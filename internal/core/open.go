package core

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/parallel"
)

// Open reads a device from its disk, locked and offline.
func Open(cfg Config) (*Core, error) { return open(cfg, false) }

func open(cfg Config, foreign bool) (*Core, error) {
	c := newCore(cfg)
	data, err := cfg.Disk.Get(kv.Meta, identityKey)
	if err != nil {
		return nil, err
	}
	if data == nil {
		return nil, kv.ErrNoVault
	}
	if format.Decode(data, &c.self) != nil || format.Decode(c.get(kv.Meta, stateKey), &c.state) != nil {
		return nil, kv.ErrDamaged
	}
	if c.backup = foreign; foreign {
		c.state = state{Layout: c.state.Layout, Head: c.state.Head, Pos: c.state.Pos, Bases: c.state.Bases, Joining: c.state.Joining}
		c.state.makeMaps()
		if err := c.auditDisk(); err != nil {
			return nil, fmt.Errorf("the backup is not genuine: %w", err)
		}
	}
	if err := c.load(); err != nil {
		return nil, err
	}
	if c.me() == nil || c.me().Paper {
		return nil, kv.ErrDamaged
	}
	c.become(c.self)
	if c.state.Restored > c.state.Lease+1 {
		c.counter = c.state.Restored - 1 // Earlier releases could stop while waiting to leap.
	}
	return c, nil
}

// scanned is a stored revision on its way through scan.
type scanned struct {
	key, value []byte
	entry
	revision *format.Revision
	err      error
}

func (s *scanned) decode(vault format.Hash) {
	if len(s.key) != 8 || format.Decode(s.value, &s.entry) != nil {
		s.err = kv.ErrDamaged
	} else if s.revision, s.err = format.ParseRevision(vault, s.Signed); s.err != nil {
		s.err = fmt.Errorf("%w: %w", kv.ErrDamaged, s.err)
	}
}

// scan visits a table's revisions in order. Decoding is most of a start, so a batch of
// them is decoded on all processors.
func (c *Core) scan(t kv.Table, visit func(pos uint64, e *entry, r *format.Revision) error) error {
	const batchSize, leastShare = 2048, 64
	var batch []*scanned
	drain := func() error {
		parallel.Share(batch, len(batch)/leastShare, func(share iter.Seq2[int, *scanned]) {
			for _, s := range share {
				s.decode(c.self.Vault)
			}
		})
		for _, s := range batch {
			if s.err != nil {
				return s.err
			}
			if err := visit(binary.BigEndian.Uint64(s.key), &s.entry, s.revision); err != nil {
				return err
			}
		}
		batch = batch[:0]
		return nil
	}
	err := c.cfg.Disk.Scan(t, func(key, value []byte) error {
		if batch = append(batch, &scanned{key: key, value: value}); len(batch) < batchSize {
			return nil
		}
		return drain()
	})
	if err != nil {
		return err
	}
	return drain()
}

// load reads every table but Meta. Signatures were checked when the data arrived.
func (c *Core) load() error {
	c.id = c.self.Device
	err := c.scan(kv.Acts, func(pos uint64, e *entry, r *format.Revision) error {
		if a := (&act{Revision: r, pos: pos, stored: e.Stored}); r.Kind == format.Checkpoint {
			c.checkpoints = append(c.checkpoints, a)
		} else {
			c.acts[r.Hash] = a
		}
		return nil
	})
	if err != nil {
		return err
	}
	if c.acts[c.self.Vault] == nil || len(c.bases()) != len(c.state.Bases) {
		return fmt.Errorf("%w: its first revision or a checkpoint is missing", kv.ErrDamaged)
	}
	c.graph = c.emptyGraph()
	err = errors.Join(
		c.scan(kv.Log, func(pos uint64, e *entry, r *format.Revision) error {
			// A parent under the floor may be on a branch that an earlier base swallowed.
			missing := func(p format.Ref) bool { return p.Seq > c.graph.Floor(p.Author) && !c.graph.Holds(p) }
			if slices.ContainsFunc(r.Parents, missing) || r.Kind.IsAct() && c.acts[r.Hash] == nil {
				return fmt.Errorf("%w: a revision is missing", kv.ErrDamaged)
			}
			_, err := c.graph.Add(newNode(r, pos, e))
			return err
		}),
		c.cfg.Disk.Sizes(kv.Chunks, func(key []byte, size int) {
			if len(key) == len(format.Hash{}) {
				c.chunks[format.Hash(key)] = size
			}
		}),
		scanInto(c.cfg.Disk, kv.Findings, &c.findings),
		scanInto(c.cfg.Disk, kv.Orphans, &c.orphans),
	)
	if err != nil {
		return err
	}
	if c.state.Layout == 0 {
		c.upgrade()
	}
	if c.graph.Head() != c.state.Head {
		return fmt.Errorf("%w: its history does not lead to its head", kv.ErrDamaged)
	}
	c.secret = addressSecret(c.acts[c.self.Vault].Revision)
	c.buildRoster()
	c.takeStock()
	return nil
}

// upgrade reads a store in which a base erased other branches under its floor too.
func (c *Core) upgrade() {
	c.state.Layout = stateLayout
	if len(c.state.Bases) > 1 && c.graph.Head() != c.state.Head {
		c.state.Head = c.graph.Head()
		c.nextPos()
	}
	// Peers cannot take a revision whose parent is gone, but can take a checkpoint that has it.
	if slices.ContainsFunc(c.graph.Log(), func(n *history.Node) bool { return !c.graph.HoldsAll(n.Parents) }) {
		c.state.Purge = c.state.Pos
	}
}

func scanInto[T any](d kv.Disk, t kv.Table, into *[]T) error {
	return d.Scan(t, func(_, value []byte) error {
		var v T
		if format.Decode(value, &v) != nil {
			return kv.ErrDamaged
		}
		*into = append(*into, v)
		return nil
	})
}

func newNode(r *format.Revision, pos uint64, e *entry) *history.Node {
	n := &history.Node{
		Ref: r.Ref(), Kind: r.Kind, Parents: r.Parents, Chunks: r.Chunks, Time: r.Time,
		Stored: e.Stored, Pos: pos, Size: e.Size, Local: e.Local,
	}
	if r.Op != nil {
		n.Carries = r.Op.Carries
	}
	return n
}

// become makes the core speak as the given identity.
func (c *Core) become(self identity) {
	c.self, c.id, c.link = self, self.Device, crypt.NewLink(self.Link)
	c.post = crypt.NewPost(c.link, c.secret)
	c.counter = c.state.Lease
	c.rosterChanged()
}

// Prepare derives the keys that letters to peers will need, so that the first need not.
func (c *Core) Prepare() {
	for _, p := range c.peers {
		_, _ = c.post.Shared(p.LinkDH)
	}
}

// adoptIdentity stores new keys and starts a new run of statements under them.
func (c *Core) adoptIdentity(d *crypt.Device, wrapped crypt.Wrapped) {
	c.state.Lease, c.state.Issued, c.state.Restored, c.state.Swept = 0, nil, 0, c.wall
	c.state.TrailFrom, c.state.Hearsay = 0, 0
	for _, p := range c.state.Peers {
		*p = peerState{Statement: p.Statement, Arrived: p.Arrived, Known: c.wall}
	}
	clear(c.state.Boxes)
	c.rivalry, c.said, c.newRound = rivalry{}, nil, true
	c.become(identity{Vault: c.self.Vault, Device: d.Identity.ID(), Link: d.Link.Seed, Wrapped: wrapped})
	c.put(kv.Meta, identityKey, format.Encode(&c.self))
	c.Unlock(d.Author)
	for _, l := range c.links {
		if l.box != nil {
			c.out.Drop = append(c.out.Drop, l.Path)
			c.lose(l)
		}
	}
}

// begin gives an empty core its genesis.
func (c *Core) begin(genesis *format.Revision) {
	c.self.Vault, c.secret, c.state.Layout = genesis.Hash, addressSecret(genesis), stateLayout
	c.storeAct(genesis)
	c.buildRoster()
	c.fail(c.attach(genesis, false))
}

// Create starts a vault whose members are d and the paper key. It is unlocked.
func Create(cfg Config, d *crypt.Device, wrapped crypt.Wrapped, paper *format.Identity, servers []byte) (*Core, error) {
	c := newCore(cfg)
	secret := crypt.NewSecret(cfg.Rand)
	header := format.Header{Kind: format.Genesis, Author: d.Identity.ID(), Seq: 1, Time: c.wall, Op: &format.Op{Device: d.Identity, Paper: paper}}
	c.begin(format.NewRevision(format.Hash{}, header, secret[:], d.Author.Sign))
	c.adoptIdentity(d, wrapped)
	if servers != nil {
		if err := c.SetServers(servers); err != nil {
			return nil, err
		}
	}
	return c, c.shareKeys(true)
}

func traceRefs(refs []format.Ref) []labhook.Ref {
	out := make([]labhook.Ref, len(refs))
	for i, r := range refs {
		out[i] = labhook.Ref{Author: r.Author, Seq: r.Seq, Hash: r.Hash}
	}
	return out
}

func traceNode(n *history.Node) labhook.Stored {
	return labhook.Stored{
		Ref:  labhook.Ref{Author: n.Author, Seq: n.Seq, Hash: n.Hash},
		Kind: n.Kind.String(), Parents: traceRefs(n.Parents), Chunks: n.Chunks, Size: n.Size,
	}
}

// Contents describes all that the device holds.
func (c *Core) Contents() labhook.Commit {
	all := labhook.Commit{Frontier: traceRefs(c.graph.Frontier())}
	for _, n := range c.graph.Log() {
		all.Revisions = append(all.Revisions, traceNode(n))
	}
	for h := range c.chunks {
		if c.holdsChunk(h) {
			all.Chunks = append(all.Chunks, h)
		}
	}
	slices.SortFunc(all.Chunks, format.Hash.Compare)
	return all
}
