package commitlog

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/parallel"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
)

// Commit is one batch. It is immutable once sealed.
type Commit struct {
	ID
	Parent     ID
	EpochStart uint64 // the epoch's first commit: from there on, keys follow from numbers
	TimeMs     int64  // by the committer's clock, and never before the parent's
	Checkpoint *Checkpoint
	Changes    []namespace.Change
	Rows       []catalog.Change
	Untrashed  []trash.Removal
	TrashFloor *trash.Position // If it is set, the items before it expire at the end of the commit.
	Outcomes   []Outcome
	Published  uint64 // The root had reached this version when it was sealed. It is 0 if the commit does not say.
	OldFormat  byte   // It was read in this format, unless that is Format.
	Size       int    // of the canonical form

	skimmed *skimmed // If this is set, it stands for Changes, and Outcomes has been left out.
	retakes []Copy   // A replay takes these from their sources: see retake.go.
}

// Idle reports whether c does nothing but announce a checkpoint.
func (c *Commit) Idle() bool { return len(c.Changes)+len(c.Rows)+len(c.Outcomes) == 0 }

// Collector stands for a token's name in the writes of collection and expiry. No token can have that name.
const Collector = "the collector"

// HasClientsChange reports whether c changes the tree other than by expiry.
func (c *Commit) HasClientsChange() bool {
	return slices.ContainsFunc(c.Changes, func(change namespace.Change) bool { return change.Who != Collector })
}

// KnownPublished returns a version that the root had reached when c was sealed. C itself may never have been published.
func (c *Commit) KnownPublished() uint64 {
	return max(c.Published, c.EpochStart-1, c.Checkpoint.Number)
}

// Weight returns about how much memory c takes as part of a tail, with the entries that it makes. The nodes that it copies are counted by a Draft.
func (c *Commit) Weight() int {
	weight := c.DecodedSize()
	for i := range c.Changes {
		weight += c.Changes[i].Weight()
	}
	return weight
}

// DecodedSize returns about how much memory c itself takes.
func (c *Commit) DecodedSize() int {
	const perChange = 256
	return c.Size + perChange*(len(c.Changes)+len(c.Rows)+len(c.Outcomes))
}

// Trim lets go of the room that was made for writes which were undone or postponed. A tail would keep it, and Weight does not count it.
func (c *Commit) Trim() {
	c.Changes = trim(c.Changes)
	c.Rows = trim(c.Rows)
	c.Untrashed = trim(c.Untrashed)
	c.Outcomes = trim(c.Outcomes)
}

func trim[T any](s []T) []T {
	if cap(s) <= 2*len(s) {
		return s
	}
	return append([]T(nil), s...)
}

// Seal sets c.Hash, and returns the canonical form. SizeHint saves growing it.
func (c *Commit) Seal(sizeHint int) []byte {
	first := cmp.Or(c.OldFormat, Format)
	b := codec.AppendUint(append(make([]byte, 0, sizeHint), first), c.Number)
	b = c.Parent.append(c.Epoch.append(b))
	b = codec.AppendFixed(codec.AppendUint(b, c.EpochStart), uint64(c.TimeMs))
	b = c.Checkpoint.append(b)

	b = codec.AppendUint(b, uint64(len(c.Changes)))
	if len(c.Changes) < largeCommit {
		b = c.appendRest(c.appendChanges(b, 0, len(c.Changes)))
	} else {
		b = c.appendInParts(b)
	}
	c.Hash, c.Size = block.Sum(b), len(b)
	return b
}

// sealParts holds the buffers of appendInParts.
var sealParts = sync.Pool{New: func() any { return new([5][]byte) }}

// appendInParts encodes the changes and all that follows them, on several cores. The next commit waits for this.
func (c *Commit) appendInParts(b []byte) []byte {
	parts, _ := sealParts.Get().(*[5][]byte)
	defer sealParts.Put(parts)
	last := len(parts) - 1
	parallel.Each(len(parts), len(parts), func(_, i int) {
		if i == last {
			parts[i] = c.appendRest(parts[i][:0])
		} else {
			parts[i] = c.appendChanges(parts[i][:0], i*len(c.Changes)/last, (i+1)*len(c.Changes)/last)
		}
	})
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}

func (c *Commit) appendChanges(b []byte, first, end int) []byte {
	last := new(namespace.Change)
	for i := first; i < end; i++ {
		if i > 0 {
			last = &c.Changes[i-1]
		}
		b = c.Changes[i].Append(appendAuthor(b, last, &c.Changes[i]))
	}
	return b
}

// appendRest encodes all that follows the changes.
func (c *Commit) appendRest(b []byte) []byte {
	b = codec.AppendUint(b, uint64(len(c.Rows)))
	for i := range c.Rows {
		b = c.Rows[i].Append(b)
	}
	b = codec.AppendUint(b, uint64(len(c.Untrashed)))
	for _, removal := range c.Untrashed {
		b = removal.Append(b)
	}
	if c.TrashFloor == nil {
		b = append(b, 0)
	} else {
		b = c.TrashFloor.Append(append(b, 1))
	}
	b = codec.AppendUint(b, uint64(len(c.Outcomes)))
	who := ""
	for i := range c.Outcomes {
		b = appendWho(b, &who, c.Outcomes[i].Who)
		b = c.Outcomes[i].append(b)
	}
	if c.Published != 0 {
		b = codec.AppendUint(b, c.Number-c.Published)
	}
	return b
}

// appendWho encodes a token's name, in one byte if it is the same as the last. It updates last.
func appendWho(b []byte, last *string, who string) []byte {
	if who == *last {
		return append(b, 0)
	}
	*last = who
	return codec.AppendString(append(b, 1), who)
}

func decodeWho(in *codec.Reader, last string) string {
	if in.Byte() == 0 {
		return last
	}
	return in.Text()
}

// The author of a change starts with one byte, which says how it differs from that of the last change.
const (
	otherWho = 1 << iota
	otherOrigin
)

func appendAuthor(b []byte, last, c *namespace.Change) []byte {
	at, who := len(b), last.Who
	b = appendWho(b, &who, c.Who)
	user, machine := c.Origin.GetUser(), c.Origin.GetMachine()
	if user != last.Origin.GetUser() || machine != last.Origin.GetMachine() {
		b[at] |= otherOrigin
		b = codec.AppendString(codec.AppendString(b, user), machine)
	}
	return b
}

func decodeAuthor(in *codec.Reader, last, c *namespace.Change) {
	head := in.Byte()
	c.Who, c.Origin = last.Who, last.Origin
	if head&otherWho != 0 {
		c.Who = in.Text()
	}
	if head&otherOrigin != 0 {
		c.Origin = api.NewOrigin(in.Text(), in.Text())
	}
}

// decodeHeader reads all that comes before the changes.
func decodeHeader(in *codec.Reader) (*Commit, error) {
	size := len(in.Rest())
	first := in.Byte()
	format := first &^ singleFlag
	switch {
	case format < oldestFormat:
		return nil, errors.New("its format is unknown to this binary")
	case format > Format:
		return nil, TooNew("a commit", int(format))
	}
	c := &Commit{
		ID: ID{Number: in.Uint(), Epoch: decodeEpoch(in)}, Parent: decodeID(in),
		EpochStart: in.Uint(), TimeMs: int64(in.Fixed()), Checkpoint: decodeCheckpoint(in), Size: size,
	}
	if format != Format {
		c.OldFormat = format
	}
	if !c.followsParent() || c.EpochStart > c.Number || c.Checkpoint.Number > c.Number {
		in.Fail()
	}
	return c, nil
}

func decodeCommit(data string) (*Commit, error) {
	in := codec.NewCopyingReader(data) // Otherwise whoever kept one name would keep the whole commit.
	c, err := decodeHeader(in)
	if err != nil {
		return nil, err
	}
	c.Changes = make([]namespace.Change, in.Count(4))
	last := new(namespace.Change)
	for i := range c.Changes {
		decodeAuthor(in, last, &c.Changes[i])
		c.Changes[i].Decode(in)
		last = &c.Changes[i]
	}
	c.decodeRowsAndTrash(in)
	c.Outcomes = make([]Outcome, in.Count(api.ClientSize))
	who := ""
	for i := range c.Outcomes {
		who = decodeWho(in, who)
		c.Outcomes[i].Who = who
		c.Outcomes[i].decode(in)
	}
	if in.More() {
		c.Published = c.Number - in.Uint()
		if c.Published == 0 || c.Published >= c.Number {
			in.Fail()
		}
	}
	return c, in.Close()
}

func (c *Commit) decodeRowsAndTrash(in *codec.Reader) {
	c.Rows = make([]catalog.Change, in.Count(2))
	for i := range c.Rows {
		c.Rows[i].Decode(in)
	}
	for range in.Count(trash.MinRemovalSize) {
		c.Untrashed = append(c.Untrashed, trash.DecodeRemoval(in))
	}
	if in.Byte() != 0 {
		c.TrashFloor = new(trash.DecodePosition(in))
	}
}

// PackCommit returns the object for a sealed commit. It carries its own hash, so
// that a commit from deep in history can be checked without all those after it.
func PackCommit(hash block.Hash, canonical []byte) []byte {
	pack, _ := block.Compress(append([]byte(block.PackHeader), hash[:]...), canonical, nil)
	return pack
}

// OpenCommit checks and decodes the object of the commit id, whose hash may be unknown.
func OpenCommit(id ID, pack []byte) (*Commit, error) { return openCommitBy(decodeCommit, id, pack) }

type commitDecoder func(canonical string) (*Commit, error)

func openCommitBy(decode commitDecoder, id ID, pack []byte) (*Commit, error) {
	c, err := unpackCommit(decode, pack)
	if errors.Is(err, codec.ErrTooNew) { // Its hash has been checked.
		return nil, err
	}
	if err == nil && !id.matches(c.ID) {
		err = errors.New("it is another commit")
	}
	if err != nil {
		return nil, api.Errorf(api.Code_CORRUPT, "", "commit %d of epoch %d: %v", id.Number, id.Epoch.Number, err)
	}
	return c, nil
}

func unpackCommit(decode commitDecoder, pack []byte) (*Commit, error) {
	var hash block.Hash
	rest, ok := bytes.CutPrefix(pack, []byte(block.PackHeader))
	if !ok || len(rest) < len(hash) {
		return nil, errors.New("it is not a pack that this binary can read")
	}
	data, err := block.Expand(rest[copy(hash[:], rest):], hash)
	if err != nil {
		return nil, err
	}
	c, err := decode(data)
	if err == nil {
		c.Hash = hash
	}
	return c, err
}

// matches reports whether other is id, as far as id is known.
func (id ID) matches(other ID) bool {
	if id.Hash == (block.Hash{}) {
		other.Hash = id.Hash
	}
	return id == other
}
