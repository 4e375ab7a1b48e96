// Package commitlog is the history of a tree: commits, each naming its parent by
// hash, under one root.
//
// A commit holds the resolved changes of one batch, and names the newest checkpoint:
// the tree and the catalog as of some earlier commit, written out as blocks.
// So version N is a checkpoint at or before N, plus the commits since. The package
// turns the one into the other in both directions; it decides nothing.
package commitlog

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// Format is the number of the stored format that this binary writes.
const Format = 8

// oldestFormat is the oldest that it reads. The root went on naming it while commits had formats 4 and 5.
const oldestFormat = 3

// TooNew returns the error for something that is whole, and in a later format than this binary's.
func TooNew(what string, format int) error {
	return tooNew{api.Errorf(api.Code_TOO_NEW, "",
		"%s is in format %d, and this binary reads up to %d: install a later release", what, format, Format)}
}

// tooNew is both an api.Error and codec.ErrTooNew.
type tooNew struct{ error }

func (e tooNew) Unwrap() []error { return []error{e.error, codec.ErrTooNew} }

// singleFlag was added to the number of formats 3 to 5 in a commit that was stored only once. It is ignored.
const singleFlag = 128

// Epoch is one committer's tenure. The nonce keeps its keys apart from those of
// an epoch that had the same number under a register since lost.
type Epoch struct {
	Number uint32
	Nonce  uint64
}

// Next returns a fresh epoch that follows e.
func (e Epoch) Next() Epoch { return Epoch{e.Number + 1, Nonce()} }

// Nonce returns a random number for naming things that must not collide.
func Nonce() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.LittleEndian.Uint64(b[:])
}

// ID is a commit's place and hash. Version 1, the empty tree, has neither.
type ID struct {
	Number uint64
	Epoch  Epoch
	Hash   block.Hash
}

// Pack names the object that holds the commit.
func (id ID) Pack() block.PackID {
	return block.PackID{Number: id.Number, Nonce: id.Epoch.Nonce, Part: id.Epoch.Number, Kind: block.Commit}
}

// IDOf is the inverse of Pack. The hash is left unknown.
func IDOf(p block.PackID) ID { return ID{Number: p.Number, Epoch: Epoch{p.Part, p.Nonce}} }

func (e Epoch) append(b []byte) []byte {
	return codec.AppendFixed(codec.AppendUint(b, uint64(e.Number)), e.Nonce)
}

func decodeEpoch(in *codec.Reader) Epoch { return Epoch{in.Uint32(), in.Fixed()} }

func (id ID) append(b []byte) []byte {
	return append(id.Epoch.append(codec.AppendUint(b, id.Number)), id.Hash[:]...)
}

func decodeID(in *codec.Reader) ID {
	id := ID{Number: in.Uint(), Epoch: decodeEpoch(in)}
	copy(id.Hash[:], in.Take(uint64(len(id.Hash))))
	return id
}

// Encode returns the ID as servers tell it to each other.
func (id ID) Encode() []byte { return id.append(nil) }

// DecodeID is the inverse of Encode.
func DecodeID(data []byte) (ID, error) {
	in := codec.NewReader(string(data))
	id := decodeID(in)
	return id, in.Close()
}

// Root is the one mutable value, kept in the register.
type Root struct {
	Tree  block.Layout
	Epoch Epoch // of the committer that last swung it
	Head  ID
	Store Location // where the tree's objects are
	// OldFormat is the tree's format, unless that is Format. While it is set, nothing may be written to the tree.
	OldFormat byte
	// Replicated has a write answered once most members' disks have it, and not only once the bucket does. That takes a
	// tenth of the time or less. It is off by default, since the last writes are then lost if most of those disks are
	// lost at once. Turn it on if programs wait for one write after another: see journal/ack-replicated.md.
	Replicated bool
	// Unstored is how many of the last commits the bucket may lack. The register carries those, each as a Parcel.
	Unstored uint64
	// Delay is the last one, unless it is zero. The catalog has the earlier ones.
	Delay catalog.Delay
}

// Stored returns the version up to which the bucket has every commit.
func (r Root) Stored() uint64 { return r.Head.Number - r.Unstored }

// NewRoot returns the root of a new, empty tree, which needs no object in the store.
func NewRoot() Root {
	return Root{Tree: block.Layout(hex.EncodeToString(codec.AppendFixed(nil, Nonce()))), Head: ID{Number: 1}}
}

// Encode returns the register's value for r.
func (r Root) Encode() []byte {
	b := codec.AppendString([]byte{cmp.Or(r.OldFormat, Format)}, string(r.Tree))
	b = r.Epoch.append(b)
	b = r.Head.append(b)
	b = r.Store.append(b)
	acknowledgement := r.Unstored << 1
	if r.Replicated {
		acknowledgement |= 1
	}
	if acknowledgement != 0 || r.Delay.First != 0 {
		b = codec.AppendUint(b, acknowledgement)
	}
	if r.Delay.First != 0 {
		b = codec.AppendUint(codec.AppendUint(b, r.Delay.First), uint64(r.Delay.UntilMs))
	}
	return b
}

// DecodeRoot is the inverse of Encode.
func DecodeRoot(value []byte) (Root, error) {
	in := codec.NewReader(string(value))
	format := in.Byte()
	switch {
	case format == 0:
		return Root{}, api.Errorf(api.Code_CORRUPT, "", "the root has no format number")
	case format < oldestFormat:
		return Root{}, api.Errorf(api.Code_INVALID, "", "the tree is in format %d, which is older than any that this "+
			"binary reads: run the release that made it, and copy its files into a new tree", format)
	case format > Format:
		return Root{}, TooNew("the tree", int(format))
	}
	r := Root{Tree: block.Layout(in.Text()), Epoch: decodeEpoch(in), Head: decodeID(in), Store: decodeLocation(in)}
	if format != Format {
		r.OldFormat = format
	}
	if format >= 6 && in.More() {
		acknowledgement := in.Uint()
		r.Replicated, r.Unstored = acknowledgement&1 != 0, acknowledgement>>1
		if format >= 7 && in.More() {
			r.Delay = decodeDelay(in)
		}
		if acknowledgement == 0 && r.Delay.First == 0 || r.Unstored >= r.Head.Number {
			in.Fail()
		}
	}
	if err := in.Close(); err != nil {
		return Root{}, api.Errorf(api.Code_CORRUPT, "", "the root: %v", err)
	}
	return r, nil
}

func decodeDelay(in *codec.Reader) catalog.Delay {
	d := catalog.Delay{First: in.Uint(), UntilMs: int64(in.Uint())}
	if d.First == 0 {
		in.Fail()
	}
	return d
}
