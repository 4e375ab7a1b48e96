package commitlog

// The reply cache is stored as an index and segments, which are blocks in the catalog's packs. A checkpoint writes the index,
// and segments for the answers that are new. A new committer reads the index alone, and loads the segments while it commits.
//
// Invariants:
//   - Every answer that a checkpoint's cache holds is in exactly one of the segments that its index lists.
//   - A loaded segment is retired once most of it is dead, or if it is small or old, and its live answers are written again.
//     So the segments hold about twice the cache at most, and none keeps the catalog's old packs for long.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
)

var (
	// A segment is ended at maxSegmentBytes, since the batch loop waits while one is merged.
	maxSegmentBytes = 256 << 10
	// A segment whose answers take less memory than minSegmentBytes is not worth a place in the index.
	minSegmentBytes = 4 << 10
)

// Segment is one block of a stored reply cache.
type Segment struct {
	ref    *block.Ref // The checkpoint that writes the segment sets this.
	newest uint64     // This is the highest version of any answer in it.
	timeMs int64      // This is the time of the checkpoint that wrote it.

	loaded     bool
	clients    []*client // These have had answers in it.
	size, live int       // These are the memory that its answers took at first, and that those still held take.
}

// replyIndex lists the segments of a stored reply cache, and has its floors.
type replyIndex struct {
	floor       uint64
	tokenFloors map[string]uint64
	segments    []*Segment
}

func (x *replyIndex) append(b []byte) []byte {
	b = codec.AppendUint(b, x.floor)
	b = codec.AppendUint(b, uint64(len(x.tokenFloors)))
	for _, who := range slices.Sorted(maps.Keys(x.tokenFloors)) {
		b = codec.AppendString(b, who)
		b = codec.AppendUint(b, x.tokenFloors[who])
	}
	b = codec.AppendUint(b, uint64(len(x.segments)))
	for _, s := range x.segments {
		b = s.ref.Append(b)
		b = codec.AppendUint(b, s.newest)
		b = codec.AppendUint(b, uint64(s.timeMs))
	}
	return b
}

func decodeReplyIndex(data string) (*replyIndex, error) {
	in := codec.NewReader(data)
	x := &replyIndex{floor: in.Uint(), tokenFloors: map[string]uint64{}}
	for range in.Count(2) {
		who := in.Text()
		x.tokenFloors[who] = in.Uint()
	}
	for range in.Count(block.MinRefSize) {
		s := &Segment{ref: new(block.Ref)}
		s.ref.Decode(in)
		s.newest = in.Uint()
		s.timeMs = int64(in.Uint())
		x.segments = append(x.segments, s)
	}
	return x, in.Close()
}

// storedClient is what one segment has of one client.
type storedClient struct {
	who     string
	id      ClientID
	awaited uint64
	seenMs  int64
	answers []answer
}

// append encodes all but who.
func (c *storedClient) append(b []byte) []byte {
	b = append(b, c.id[:]...)
	b = codec.AppendUint(b, c.awaited)
	b = codec.AppendUint(b, uint64(c.seenMs))
	b = codec.AppendUint(b, uint64(len(c.answers)))
	for _, a := range c.answers {
		b = codec.AppendUint(b, a.sequence)
		b = codec.AppendUint(b, a.version)
		b = appendResult(a.described.append(b), a.refusal, a.patched)
	}
	return b
}

func decodeSegment(data string) ([]storedClient, error) {
	in := codec.NewReader(data)
	var clients []storedClient
	for who := ""; in.Byte() != 0; {
		who = decodeWho(in, who)
		c := storedClient{who: who}
		copy(c.id[:], in.Take(api.ClientSize))
		c.awaited = in.Uint()
		c.seenMs = int64(in.Uint())
		c.answers = make([]answer, in.Count(3))
		for i := range c.answers {
			a := answer{sequence: in.Uint(), version: in.Uint()}
			a.described = decodeDescribed(in)
			a.refusal, a.patched = decodeResult(in)
			c.answers[i] = a
		}
		clients = append(clients, c)
	}
	return clients, in.Close()
}

// ReplySnapshot is what one checkpoint writes of a reply cache. It must be written before the next is taken.
type ReplySnapshot struct {
	index replyIndex
	fresh []*segmentWriter
}

// segmentWriter is a segment that has not been stored yet.
type segmentWriter struct {
	*Segment
	data []byte
	who  string
}

// Snapshot forgets what is too old at this time, not counting an outage, and encodes the answers that no segment has.
func (r *ReplyCache) Snapshot(nowMs int64, outage time.Duration) *ReplySnapshot {
	beforeMs := nowMs - r.limits.Age.Milliseconds() - outage.Milliseconds()
	r.expire(beforeMs)
	r.retireSegments(beforeMs)

	snapshot := &ReplySnapshot{index: replyIndex{floor: r.floor, tokenFloors: map[string]uint64{}}}
	for who, token := range r.tokens {
		if token.floor > r.floor {
			snapshot.index.tokenFloors[who] = token.floor
		}
		for _, c := range token.unsaved {
			snapshot.add(who, c, nowMs)
			c.unsaved = false
		}
		token.unsaved = nil
	}
	for _, w := range snapshot.fresh {
		r.segments = append(r.segments, w.Segment)
	}
	snapshot.index.segments = slices.Clone(r.segments)
	return snapshot
}

func (r *ReplyCache) retireSegments(beforeMs int64) {
	var kept []*Segment
	for _, s := range r.segments {
		old := s.timeMs < beforeMs
		switch {
		case !s.loaded && old:
			r.floor = max(r.floor, s.newest)
		case s.loaded && (old || s.live < max(s.size/2, minSegmentBytes)):
			s.release()
		default:
			kept = append(kept, s)
		}
	}
	r.segments = kept
	r.noteUnloaded()
}

// release marks the live answers of s to be written again.
func (s *Segment) release() {
	for _, c := range s.clients {
		for i := range c.answers {
			if c.answers[i].segment == s {
				c.answers[i].segment = nil
				c.markUnsaved()
			}
		}
	}
}

func (r *ReplyCache) noteUnloaded() {
	r.unloadedUpTo = 0
	for _, s := range r.segments {
		if !s.loaded {
			r.unloadedUpTo = max(r.unloadedUpTo, s.newest)
		}
	}
}

// add encodes those answers of c that are in no segment. A client with very many is spread over several.
func (p *ReplySnapshot) add(who string, c *client, nowMs int64) {
	for next := 0; next < len(c.answers); {
		if len(p.fresh) == 0 || len(p.fresh[len(p.fresh)-1].data) >= maxSegmentBytes {
			p.fresh = append(p.fresh, &segmentWriter{Segment: &Segment{timeMs: nowMs, loaded: true}})
		}
		w := p.fresh[len(p.fresh)-1]
		stored := storedClient{id: c.id, awaited: c.awaited, seenMs: c.seenMs}
		for start := w.size; next < len(c.answers) && w.size-start < maxSegmentBytes; next++ {
			if a := &c.answers[next]; a.segment == nil {
				a.segment = w.Segment
				w.size += a.bytes()
				w.live += a.bytes()
				w.newest = max(w.newest, a.version)
				stored.answers = append(stored.answers, *a)
			}
		}
		if len(stored.answers) > 0 {
			w.clients = append(w.clients, c)
			w.data = appendWho(append(w.data, 1), &w.who, who)
			w.data = stored.append(w.data)
		}
	}
}

// write adds the new segments and the index to a pack. It returns the index, and the bytes that they all take there.
func (p *ReplySnapshot) write(w *block.Writer) (index *block.Ref, bytes int) {
	for _, s := range p.fresh {
		s.ref = w.Add(append(s.data, 0))
		bytes += int(s.ref.Length)
	}
	index = w.Add(p.index.append(nil))
	return index, bytes + int(index.Length)
}

// readBlock loads a block, and decodes it outside the cache.
func readBlock[T any](src block.Source, ref *block.Ref, decode func(string) (T, error)) (value T, err error) {
	data, err := block.Bytes(src, ref)
	if err != nil {
		return value, err
	}
	value, err = decode(data)
	if err != nil {
		return value, ref.Corrupt(err)
	}
	return value, nil
}

// CheckReplyCache reads every block of the reply cache that cp has, and returns an error for each that cannot be had.
func (cp *Checkpoint) CheckReplyCache(src block.Source) (failures []error) {
	if cp.ReplyCache == nil {
		return nil
	}
	index, err := readBlock(src, cp.ReplyCache, decodeReplyIndex)
	if err != nil {
		return []error{err}
	}
	for _, s := range index.segments {
		if _, err := readBlock(src, s.ref, decodeSegment); err != nil {
			failures = append(failures, err)
		}
	}
	return failures
}

// ReplyCache returns the reply cache as of s, with none of its segments loaded.
func (l Log) ReplyCache(ctx context.Context, s *State, limits ReplyLimits) (*ReplyCache, error) {
	r := newReplyCache(limits)
	if ref := s.Checkpoint.ReplyCache; ref != nil {
		index, err := readBlock(l.BlockStore.Urgent(ctx), ref, decodeReplyIndex)
		switch {
		case errors.Is(err, api.Code_CORRUPT):
			// Forgetting is always safe. Without a reply cache nobody could commit again.
			r.floor = s.Checkpoint.Number
		case err != nil:
			// A missing one is not forgotten: it may only be late, and its pack holds catalog blocks as well.
			return nil, fmt.Errorf("nobody can commit without the reply cache in %s: %w", l.BlockStore.Layout.Pack(ref.Pack), err)
		default:
			r.open(index)
		}
	}
	r.recordTail(s.Since(s.Checkpoint.Number))
	return r, nil
}

func (r *ReplyCache) recordTail(tail []*Commit) {
	for i, awaited := range stillAwaited(tail) {
		for j := range awaited {
			if awaited[j] {
				r.Record(tail[i], tail[i].Outcomes[j])
			}
		}
	}
}

// stillAwaited tells of each outcome of some commits whether its client may still ask for it. All writes wait while a
// new committer reads the tail, which at full load has a million outcomes, and nearly all of those are of no more use.
func stillAwaited(commits []*Commit) [][]bool {
	const shards = 8
	awaited := make([][]bool, len(commits))
	for i, c := range commits {
		awaited[i] = make([]bool, len(c.Outcomes))
	}
	var scans sync.WaitGroup
	for shard := range byte(shards) {
		scans.Go(func() {
			furthest := map[ClientID]*Outcome{} // Of each client's later outcomes, this one has the highest Awaited.
			for i, c := range slices.Backward(commits) {
				for j := len(c.Outcomes) - 1; j >= 0; j-- {
					o := &c.Outcomes[j]
					if o.Client[api.ClientSize-1]%shards != shard {
						continue
					}
					later := furthest[o.Client]
					if o.isFloorNote() || later == nil || later.Who != o.Who || o.Sequence >= later.Awaited {
						awaited[i][j] = true
					}
					if !o.isFloorNote() && (later == nil || o.Awaited > later.Awaited) {
						furthest[o.Client] = o
					}
				}
			}
		})
	}
	scans.Wait()
	return awaited
}

func (r *ReplyCache) open(index *replyIndex) {
	r.floor = index.floor
	for who, floor := range index.tokenFloors {
		r.token(who).floor = floor
	}
	r.segments = index.segments
	r.noteUnloaded()
}

// Unloaded returns the segments that have yet to be merged. The newest, which most repeated writes need, come first.
func (r *ReplyCache) Unloaded() []*Segment {
	segments := slices.DeleteFunc(slices.Clone(r.segments), func(s *Segment) bool { return s.loaded })
	slices.SortFunc(segments, func(a, b *Segment) int { return cmp.Compare(b.newest, a.newest) })
	return segments
}

// LoadedSegment is a segment that has been read, for Merge.
type LoadedSegment struct {
	segment *Segment
	clients []storedClient
	lost    bool
}

// Lost returns what to merge for a segment that cannot be had: its outcomes are forgotten.
func (s *Segment) Lost() *LoadedSegment { return &LoadedSegment{segment: s, lost: true} }

// Load reads s. It may run beside any use of the cache. A damaged segment is no error, since its outcomes can be forgotten.
func (s *Segment) Load(src block.Source) (*LoadedSegment, error) {
	clients, err := readBlock(src, s.ref, decodeSegment)
	if errors.Is(err, api.Code_CORRUPT) {
		return s.Lost(), nil
	}
	if err != nil {
		return nil, err
	}
	return &LoadedSegment{segment: s, clients: clients}, nil
}

// Merge adds a segment's answers to the cache. Segments may be merged in any order.
func (r *ReplyCache) Merge(l *LoadedSegment) {
	s := l.segment
	if !slices.Contains(r.segments, s) {
		return // It grew too old while it was being read.
	}
	if l.lost {
		r.floor = max(r.floor, s.newest)
	}
	for _, stored := range slices.Backward(l.clients) {
		r.mergeClient(s, stored)
	}
	s.loaded = true
	r.noteUnloaded()
}

func (r *ReplyCache) mergeClient(s *Segment, stored storedClient) {
	token := r.token(stored.who)
	for _, a := range stored.answers {
		s.size += a.bytes()
	}
	// What is at or below the token's floor was forgotten to make room, and would only push newer answers out.
	answers := slices.DeleteFunc(stored.answers, func(a answer) bool { return a.version <= token.floor })
	if len(answers) == 0 {
		return
	}
	c := r.client(token, stored.id)
	c.seenMs = max(c.seenMs, stored.seenMs)
	r.acknowledge(c, stored.awaited)
	for _, a := range answers {
		if a.sequence >= c.awaited {
			a.segment = s
			s.live += a.bytes()
			r.insert(c, a)
		}
	}
	s.clients = append(s.clients, c)
	r.makeRoom(token)
}
