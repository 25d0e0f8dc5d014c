package core

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/records"
	"keystead.example/keystead/internal/serverlist"
)

// writer is who signs a new revision: this device, or during a recovery the paper key.
type writer struct {
	id     format.DeviceID
	link   *crypt.Link
	author *crypt.Author
}

func (c *Core) asSelf() writer { return writer{c.id, c.link, c.author} }

// write completes, signs and stores a new revision.
func (c *Core) write(w writer, h format.Header, body []byte) (*format.Revision, error) {
	h.Author, h.Seq, h.Time = w.id, c.graph.Top(w.id)+1, c.wall
	if w.id == c.roster.Paper.ID {
		// Recoveries are told apart by their times, so the paper key's never go back.
		for _, a := range c.roster.Acts {
			if a.Author == w.id {
				h.Time = max(h.Time, a.Time)
			}
		}
	}
	h.Parents = c.graph.Frontier()
	if tips := c.graph.Tips(w.id); len(tips) == 1 && h.Kind != format.Checkpoint {
		if last := c.graph.Get(tips[0].Hash); last != nil && last.Local {
			h.Parents = slices.DeleteFunc(h.Parents, func(t format.Ref) bool {
				n := c.graph.Get(t.Hash)
				return n == nil || n.Pos < last.Pos
			})
		}
	}
	sign := w.link.Sign
	if !h.ByLinkKey() {
		sign = w.author.Sign
	}
	r := format.NewRevision(c.self.Vault, h, body, sign)
	// What no peer would accept must not enter this device's chain.
	if _, err := format.ParseRevision(c.self.Vault, r.Raw); err != nil {
		return nil, err
	}
	return r, c.attach(r, true)
}

// writable says why this device cannot sign with its author key now.
func (c *Core) writable() error {
	c.tick()
	switch {
	case c.author == nil:
		return ErrLocked
	case !c.me().Paired():
		return ErrNotPaired
	case c.state.Joining != nil:
		return ErrJoining
	}
	return c.err
}

// Save stores a draft as revisions of this device, and returns the hash of the last.
func (c *Core) Save(draft records.Draft) (format.Hash, error) {
	for _, b := range draft.Bodies {
		if slices.ContainsFunc(b.Chunks, func(h format.Hash) bool { _, listed := c.chunks[h]; return !listed }) {
			return format.Hash{}, errors.New("the attachment's contents are no longer on this device")
		}
	}
	return c.save(draft, nil)
}

func (c *Core) save(draft records.Draft, op *format.Op) (last format.Hash, err error) {
	if err := c.writable(); err != nil || len(draft.Bodies) == 0 {
		return last, err
	}
	if c.writeKey == nil {
		if err := c.shareKeys(true); err != nil {
			return last, err
		}
	}
	for _, b := range draft.Bodies {
		body := c.keys.Seal(c.cfg.Rand, *c.writeKey, c.contentContext("body", c.id), b.Data)
		c.saving = b.Data
		r, err := c.write(c.asSelf(), format.Header{Kind: format.Edit, Chunks: b.Chunks, Op: op}, body)
		if c.saving = nil; err != nil {
			// Part of the draft may be in memory, so this core must not be flushed.
			c.fail(err)
			return last, err
		}
		for _, h := range b.Chunks {
			delete(c.staged, h)
		}
		last = r.Hash
	}
	if draft.Purges {
		c.state.Purge = c.state.Pos
	}
	if c.checkpointAt == 0 && c.checkpointDue() {
		c.checkpointAt = c.now + checkpointDelay
	}
	return last, c.err
}

// SetServers makes a server list the vault's.
func (c *Core) SetServers(data []byte) error {
	if err := c.writable(); err != nil {
		return err
	}
	list, err := serverlist.Parse(data)
	if err != nil {
		return err
	}
	if acts, lists := c.serverLists(1); lists != nil {
		if slices.Equal(lists[0].Marshal(), list.Marshal()) {
			return nil
		}
		// A thief's list must not outlast the recovery that removed the thief.
		if err := list.MayReplace(lists[0]); err != nil && !c.roster.Get(acts[0].Author).RemovedBy(c.roster.Paper.ID) {
			return err
		}
	}
	op := &format.Op{Generation: min(list.Serial, format.MaxCount), After: hashesOf(c.roster.Heads(format.Servers, c.roster.Counts))}
	if _, err := c.write(c.asSelf(), format.Header{Kind: format.Servers, Op: op}, list.Marshal()); err != nil {
		return fmt.Errorf("server list: %w", err)
	}
	return nil
}

// doChores does the upkeep that a change, or the passing of time, has made due.
func (c *Core) doChores() {
	if c.due(c.choresAt) {
		c.chores = true
	}
	if c.chores {
		c.choresAt = 0
		c.adoptCheckpoints()
		if c.state.Joining != nil && c.arrived() {
			c.state.Joining, c.out.Changed, c.saveAt = nil, true, c.now
		}
		c.signKeeps(nil)
		fetching := c.fetches[revisionLane].source != nil
		if c.writable() == nil && !fetching {
			c.fail(c.shareKeys(false))
			c.reissueOrphans()
			if c.state.Purge != 0 {
				c.sooner(&c.checkpointAt, checkpointDelay)
			}
		} else if c.author != nil && fetching {
			c.choresAt = c.now + liveFor
		}
		c.chores = false
		c.due(c.choresAt)
	}
	if c.due(c.checkpointAt) {
		c.checkpointAt = 0
		c.writeCheckpoint()
	}
}
