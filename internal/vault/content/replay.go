package content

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
	"keystead.example/keystead/internal/vault/txn"
)

// Replayer reads one device's store.
type Replayer struct{ *shared }

var errOvertaken = errors.New("the device has changed meanwhile")

// reading takes plaintext out of a replica. It touches that only in turns, and decrypts between them.
type reading struct {
	r    *Replayer
	turn txn.Turn
	// applier is asked anew when the history has grown.
	applier func() func(format.Ref) bool
	// mayFail says that the caller will try again at once if the merge fails, so a shortcut is worth the risk.
	mayFail bool
}

// ReadAside reads in the turns of work that was set aside.
func (rd *Replayer) ReadAside(turn txn.Turn, applier func() func(format.Ref) bool) reading {
	return reading{rd, turn, applier, true}
}

func (rd *Replayer) ReadAtOnce(applies func(format.Ref) bool) reading {
	return reading{rd, txn.AtOnce, func() func(format.Ref) bool { return applies }, false}
}

// inputs is what a merge starts from.
type inputs struct {
	Bases      []records.Base
	Batches    []records.Batch
	Unreadable int // edits whose keys may yet come
}

// Inputs reads some checkpoints, and the edits among nodes.
func (in reading) Inputs(checkpoints []*checkpoint.Checkpoint, nodes []*history.Node) (out inputs, err error) {
	r := in.r
	for _, k := range checkpoints {
		parts, err := in.Snapshot(k)
		if err != nil {
			return inputs{}, err
		}
		saw := in.Asking(func() func(format.Ref) bool { return r.checkpoints.SetOf(k).Has })
		base := records.Base{Parts: parts, Saw: saw, Lifted: in.Asking(in.applier)}
		if !in.mayFail || len(checkpoints) > 1 {
			base.Snapshot, base.Parts = bytes.Join(parts, nil), nil
		}
		out.Bases = append(out.Bases, base)
	}
	edits := slices.DeleteFunc(slices.Clone(nodes), func(n *history.Node) bool { return n.Kind != format.Edit })
	out.Batches = make([]records.Batch, 0, len(edits))
	for _, some := range txn.Portions(edits, SizeOfNode) {
		bodies, err := in.Bodies(some)
		if err == nil {
			err = in.do(func() { r.addBatches(&out, some, bodies, in.applier()) })
		}
		if err != nil {
			return inputs{}, err
		}
	}
	return out, in.do(func() {})
}

func SizeOfNode(n *history.Node) int { return n.Size }

func (rd *Replayer) addBatches(to *inputs, edits []*history.Node, bodies []*content, applies func(format.Ref) bool) {
	for i, n := range edits {
		if body := bodies[i]; body.Err == nil {
			if !history.AllApply(rd.local.Followed(n), applies) {
				codec.Quarantine(body.Data)
			}
			to.Batches = append(to.Batches, BatchOf(n, !applies(n.Ref), body.Data))
		} else if errors.Is(body.Err, crypt.ErrNoKey) && rd.access.MayComeToRead(n, body.Data) {
			to.Unreadable++
		}
		if bodies[i].Err != nil {
			rd.local.CheckBody(n)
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

// Asking lets a merge use a test of the history, which holds only until that grows.
func (in reading) Asking(makeTest func() func(format.Ref) bool) func(records.Origin) bool {
	var test func(format.Ref) bool
	var asOf uint64
	return func(o records.Origin) (yes bool) {
		in.turn(func() {
			if test == nil || asOf != in.r.local.Changes {
				test, asOf = makeTest(), in.r.local.Changes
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

	Data         []byte // still sealed if err is crypt.ErrNoKey
	Err, readErr error
}

func (in reading) Bodies(edits []*history.Node) (bodies []*content, err error) {
	err = in.do(func() {
		for _, n := range edits {
			bodies = append(bodies, &content{key: kv.PosKey(n.Pos), context: in.r.local.ContentContext("body", n.Author), size: n.Size})
		}
	})
	return bodies, cmp.Or(err, in.unseal(kv.Bodies, bodies))
}

func (in reading) Snapshot(k *checkpoint.Checkpoint) ([][]byte, error) {
	var chunks []*content
	err := in.do(func() {
		context := SnapshotContext(in.r.local.Vault)
		for _, h := range k.Pieces() {
			chunks = append(chunks, &content{key: h[:], context: context, size: in.r.chunks.Size(h)})
		}
	})
	if err = cmp.Or(err, in.unseal(kv.Chunks, chunks)); err != nil {
		return nil, err
	}
	var pieces [][]byte
	for _, chunk := range chunks {
		if chunk.Err != nil {
			return nil, fmt.Errorf("the vault's checkpoint cannot be read: %w", chunk.Err)
		}
		pieces = append(pieces, chunk.Data)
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
					x.Data, x.readErr = in.r.tx.Copy(t, x.key)
				}
			})
			for _, x := range some {
				if t == kv.Chunks {
					x.Data, x.readErr = in.r.chunks.OrSpare(format.Hash(x.key), x.Data, x.readErr)
				}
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
			if plain, x.Err = opener.OpenInPlace(x.context, x.Data); x.Err == nil {
				x.Data = plain
			}
		}
	})
	return nil
}

// Merged is inputs, and their merge. It is only for a vault that version 2 made.
func (in reading) Merged(checkpoints []*checkpoint.Checkpoint, nodes []*history.Node) (Replayed, error) {
	from, err := in.Inputs(checkpoints, nodes)
	if err != nil {
		return Replayed{}, err
	}
	state, err := records.Load(from.Bases, from.Batches)
	return Replayed{State: state, Unreadable: from.Unreadable}, err
}
