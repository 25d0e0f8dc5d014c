package model

import (
	_ "embed"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/lab/sim/env"
)

// OldWorld is a run of version 1, as testdata/generate_test.go saved it. Numbers are places in Revisions or Writes.
type OldWorld struct {
	Now  time.Duration
	Keys []struct {
		Name  string
		Seeds []byte
	}
	Servers []struct {
		Name, Host string
		Key        []byte
	}
	// The arrays are plain, since gob would take the methods of format's types for an encoding of their own.
	Revisions []struct {
		Header, Body []byte
		Sig          [64]byte
	}
	Writes []struct {
		Revision         int
		Path, Value      string
		File             []byte
		Trashes          bool
		Changes, Parents []changeID
		Replaces         []int
	}
	Devices []struct {
		Name                     string
		ID                       [16]byte
		Mark                     []byte
		Writes                   []kv.Write
		Holds, Acts, Ever, Bases []int
	}
	Copied [][16]byte
}

// LearnOld tells the model all that version 1 signed.
func (mo *Model) LearnOld(old *OldWorld) {
	var vault format.Hash
	for _, signed := range old.Revisions {
		r := mo.learn(env.Must(format.ParseRevision(vault, format.Signed{Header: signed.Header, Sig: signed.Sig, Body: signed.Body})))
		if vault = mo.Revisions[0].Hash; r.Kind == format.Edit {
			r.Key, r.sealed = format.KeyID(signed.Body), signed.Body
		}
		// Version 2 may name it by the start of its hash.
		var short format.Hash
		copy(short[:len(format.Digest{})], r.Hash[:])
		mo.ByHash[short] = r
	}
	for _, o := range old.Writes {
		saved := &Write{
			Hash: mo.Revisions[o.Revision].Hash, Path: o.Path, Value: o.Value, File: o.File, Trashes: o.Trashes, Changes: o.Changes, Parents: o.Parents,
		}
		for _, i := range o.Replaces {
			saved.Replaces = append(saved.Replaces, mo.Writes[i])
		}
		mo.Record(saved)
	}
}
