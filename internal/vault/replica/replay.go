package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"keystead.example/keystead/internal/parallel"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/snapshot"
	"keystead.example/keystead/internal/vault/txn"
)

// This file reads and decrypts what records are merged from.

var errOvertaken = errors.New("the device has changed meanwhile")

// reading takes plaintext out of a replica. It touches that only in turns, and decrypts between them.
type reading struct {
	r    *Replica
	turn txn.Turn
	// applier is asked anew when the history has grown.
	applier func() func(format.Ref) bool
	// mayFail says that the caller will try again at once if the merge fails, so a shortcut is worth the risk.
	mayFail bool
}

func (r *Replica) readAside(turn txn.Turn, applier func() func(format.Ref) bool) reading {
	return reading{r, turn, applier, true}
}

func (r *Replica) readAtOnce(applies func(format.Ref) bool) reading {
	return reading{r, txn.AtOnce, func() func(format.Ref) bool { return applies }, false}
}

// inputs is what a merge starts from.
type inputs struct {
	bases      []records.Base
	batches    []records.Batch
	unreadable int // edits whose keys may yet come
}

// inputs reads some checkpoints, and the edits among nodes.
func (in reading) inputs(checkpoints []*checkpoint.Checkpoint, nodes []*history.Node) (out inputs, err error) {
	r := in.r
	for _, k := range checkpoints {
		parts, err := in.snapshot(k)
		if err != nil {
			return inputs{}, err
		}
		saw := in.asking(func() func(format.Ref) bool { return r.checkpoints.SetOf(k).Has })
		base := records.Base{Parts: parts, Saw: saw, Lifted: in.asking(in.applier)}
		if !in.mayFail || len(checkpoints) > 1 {
			base.Snapshot, base.Parts = bytes.Join(parts, nil), nil
		}
		out.bases = append(out.bases, base)
	}
	edits := slices.DeleteFunc(slices.Clone(nodes), func(n *history.Node) bool { return n.Kind != format.Edit })
	out.batches = make([]records.Batch, 0, len(edits))
	for _, some := range txn.Portions(edits, sizeOfNode) {
		bodies, err := in.bodies(some)
		if err == nil {
			err = in.do(func() { r.addBatches(&out, some, bodies, in.applier()) })
		}
		if err != nil {
			return inputs{}, err
		}
	}
	return out, in.do(func() {})
}

func sizeOfNode(n *history.Node) int { return n.Size }

func (r *Replica) addBatches(to *inputs, edits []*history.Node, bodies []*content, applies func(format.Ref) bool) {
	for i, n := range edits {
		if body := bodies[i]; body.err == nil {
			if !history.AllApply(r.local.Followed(n), applies) {
				codec.Quarantine(body.data)
			}
			to.batches = append(to.batches, batch(n, !applies(n.Ref), body.data))
		} else if errors.Is(body.err, crypt.ErrNoKey) && r.mayComeToRead(n, body.data) {
			to.unreadable++
		}
		if bodies[i].err != nil {
			r.local.CheckBody(n)
		}
	}
}

// do takes a turn.
func (in reading) do(f func()) error {
	var err error
	if !in.turn(func() { f(); err = in.r.tx.Err() }) {
		return cmp.Or(err, errOvertaken)
	}
	return err
}

// asking lets a merge use a test of the history, which holds only until that grows.
func (in reading) asking(makeTest func() func(format.Ref) bool) func(records.Origin) bool {
	var test func(format.Ref) bool
	var asOf uint64
	return func(o records.Origin) (yes bool) {
		in.turn(func() {
			if test == nil || asOf != in.r.changes {
				test, asOf = makeTest(), in.r.changes
			}
			yes = test(records.RefOf(o))
		})
		return yes
	}
}

// content is a stored body or chunk, and what came of opening it.
type content struct {
	key     []byte
	context format.Hash
	size    int

	data         []byte // still sealed if err is crypt.ErrNoKey
	err, readErr error
}

func (in reading) bodies(edits []*history.Node) (bodies []*content, err error) {
	err = in.do(func() {
		for _, n := range edits {
			bodies = append(bodies, &content{key: kv.PosKey(n.Pos), context: in.r.local.ContentContext("body", n.Author), size: n.Size})
		}
	})
	return bodies, cmp.Or(err, in.unseal(kv.Bodies, bodies))
}

func (in reading) snapshot(k *checkpoint.Checkpoint) ([][]byte, error) {
	var chunks []*content
	err := in.do(func() {
		context := snapshot.Context(in.r.self.Vault)
		for _, h := range k.Pieces() {
			chunks = append(chunks, &content{key: h[:], context: context, size: in.r.chunks.Size(h)})
		}
	})
	if err = cmp.Or(err, in.unseal(kv.Chunks, chunks)); err != nil {
		return nil, err
	}
	var pieces [][]byte
	for _, chunk := range chunks {
		if chunk.err != nil {
			return nil, fmt.Errorf("the vault's checkpoint cannot be read: %w", chunk.err)
		}
		pieces = append(pieces, chunk.data)
	}
	return pieces, nil
}

// unseal reads and decrypts contents, on all processors.
func (in reading) unseal(t kv.Table, all []*content) error {
	const leastShare = 128 << 10
	workers := func(some []*content) (size int) {
		for _, x := range some {
			size += x.size
		}
		return size / leastShare
	}
	var keys crypt.Keyring
	for _, some := range txn.Portions(all, func(x *content) int { return x.size }) {
		err := in.do(func() {
			parallel.Share(some, workers(some), func(share iter.Seq2[int, *content]) {
				for _, x := range share {
					x.data, x.readErr = in.r.tx.Copy(t, x.key)
				}
			})
			for _, x := range some {
				in.r.tx.Fail(x.readErr)
			}
			keys = maps.Clone(in.r.keys.Keyring)
		})
		if err != nil {
			return err
		}
	}
	parallel.Share(all, workers(all), func(share iter.Seq2[int, *content]) {
		opener := keys.Opener()
		for _, x := range share {
			var plain []byte
			if plain, x.err = opener.OpenInPlace(x.context, x.data); x.err == nil {
				x.data = plain
			}
		}
	})
	return nil
}

// merged is inputs, and their merge. It is only for a vault that version 2 made.
func (in reading) merged(checkpoints []*checkpoint.Checkpoint, nodes []*history.Node) (replaying, error) {
	from, err := in.inputs(checkpoints, nodes)
	if err != nil {
		return replaying{}, err
	}
	state, err := records.Load(from.bases, from.batches)
	return replaying{state: state, unreadable: from.unreadable}, err
}
