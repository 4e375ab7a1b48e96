package commitlog

import (
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
)

// replyRig is a reply cache, with the checkpoint and the tail from which a new committer would build it again.
type replyRig struct {
	*ReplyCache
	t        *testing.T
	blocks   block.Memory
	index    *block.Ref
	tail     []*Commit
	unloaded []*Segment
	version  uint64
	nowMs    int64
}

func newReplyRig(t *testing.T, limits ReplyLimits) *replyRig {
	return &replyRig{ReplyCache: newReplyCache(limits), t: t, version: 1}
}

func (r *replyRig) newWrite(client, sequence, awaited uint64) *api.Write {
	id := binary.BigEndian.AppendUint64(make([]byte, 8), client)
	return &api.Write{Client: id, Sequence: sequence, Awaited: awaited, Since: r.version}
}

// apply commits a write, and returns its version.
func (r *replyRig) apply(who string, w *api.Write, refusal *api.Error) uint64 {
	r.version++
	o := Outcome{Client: ClientID(w.GetClient()), Sequence: w.GetSequence(), Awaited: w.GetAwaited(), Refusal: refusal, Who: who}
	c := &Commit{ID: ID{Number: r.version}, TimeMs: r.nowMs, Outcomes: []Outcome{o}}
	r.Record(c, o)
	r.tail = append(r.tail, c)
	return r.version
}

// checkpoint returns the bytes that it wrote.
func (r *replyRig) checkpoint() (written int) {
	r.version++
	w := block.NewWriter(block.PackID{Number: r.version, Kind: block.Catalog}, r.blocks.Store)
	r.index, written = r.Snapshot(r.nowMs, 0).write(w)
	w.Flush()
	r.tail = nil
	return written
}

func (r *replyRig) takeOver() {
	r.ReplyCache = newReplyCache(r.limits)
	if r.index != nil {
		index, err := readBlock(&r.blocks, r.index, decodeReplyIndex)
		if err != nil {
			r.t.Fatal(err)
		}
		r.open(index)
	}
	r.recordTail(r.tail)
	r.unloaded = r.Unloaded()
}

func (r *replyRig) load(s *Segment) {
	loaded, err := s.Load(&r.blocks)
	if err != nil || loaded.lost {
		r.t.Fatalf("a segment cannot be read: %v", err)
	}
	r.Merge(loaded)
}

// Writes are repeated at random, while the cache overflows, expires, is stored, and is loaded in any order or in part.
func TestNoWriteIsAppliedTwiceWhateverIsForgotten(t *testing.T) {
	type sent struct {
		who     string
		write   *api.Write
		version uint64
	}
	for seed := range uint64(40) {
		random, roomy := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		limits := ReplyLimits{Age: time.Hour, Bytes: 1 << 30}
		if !roomy {
			limits = ReplyLimits{Age: 2 * time.Second, Bytes: 64 << 10}
		}
		r := newReplyRig(t, limits)
		var history []sent
		sequences, awaited := map[uint64]uint64{}, map[uint64]uint64{}
		for range 5000 {
			r.nowMs++
			switch roll := random.IntN(1000); {
			case roll < 5:
				r.checkpoint()
			case roll < 7:
				r.takeOver()
			case roll < 30 && len(r.unloaded) > 0:
				i := random.IntN(len(r.unloaded))
				if !roomy && random.IntN(10) == 0 {
					r.Merge(r.unloaded[i].Lost())
				} else {
					r.load(r.unloaded[i])
				}
				r.unloaded = append(r.unloaded[:i], r.unloaded[i+1:]...)
			case roll < 500 || len(history) == 0:
				client := random.Uint64N(1 + random.Uint64N(600))
				sequences[client]++
				if random.IntN(3) == 0 {
					awaited[client] = sequences[client]
				}
				who, w := string(rune('a'+client%6)), r.newWrite(client, sequences[client], awaited[client])
				if known, certain := r.Recall(who, w); known != nil || !certain {
					t.Fatalf("seed %d: a new write got {%v}, certain %v", seed, known, certain)
				}
				var refusal *api.Error
				if random.IntN(4) == 0 {
					refusal = api.Errorf(api.Code_EXISTS, "/f", "it is there")
				}
				history = append(history, sent{who, w, r.apply(who, w, refusal)})
			default:
				old := history[random.IntN(len(history))]
				known, certain := r.Recall(old.who, old.write)
				waited := old.write.GetSequence() >= awaited[binary.BigEndian.Uint64(old.write.GetClient()[8:])]
				switch {
				case !certain && len(r.unloaded) > 0, known.GetVersion() == old.version:
				case known.GetError().GetCode() != api.Code_UNKNOWN, roomy && waited:
					t.Fatalf("seed %d: a repeat of the write of version %d got {%v}, certain %v", seed, old.version, known, certain)
				}
			}
			if r.Bytes() > limits.Bytes {
				t.Fatalf("seed %d: the cache takes %d bytes", seed, r.Bytes())
			}
		}
	}
}

// The whole cache was once written by every checkpoint.
func TestACheckpointWritesOnlyNewOutcomes(t *testing.T) {
	r := newReplyRig(t, ReplyLimits{Age: 10 * time.Minute, Bytes: 192 << 20})
	const perCheckpoint = 1400 // That is 350 one-write clients a second.
	for round := range uint64(200) {
		for i := range uint64(perCheckpoint) {
			r.apply("lab", r.newWrite(rand.Uint64()^i, 1, 1), nil)
		}
		r.nowMs += 4000
		if written := r.checkpoint(); written > 40*perCheckpoint {
			t.Fatalf("checkpoint %d wrote %d bytes", round, written)
		}
	}
	if len(r.segments) > 151 {
		t.Errorf("%d segments are kept for 150 checkpoints", len(r.segments))
	}
}

// One write by a client that then falls silent must not keep a whole segment, and the catalog's packs from then on.
func TestAMostlyDeadSegmentIsRetired(t *testing.T) {
	r := newReplyRig(t, ReplyLimits{Age: time.Hour, Bytes: 1 << 30})
	lone := r.newWrite(0, 1, 1)
	version := r.apply("", lone, nil)
	for sequence := uint64(1); sequence < 5; sequence++ {
		for client := range uint64(1000) {
			r.apply("", r.newWrite(1+client, sequence, sequence), nil)
		}
		r.checkpoint()
	}
	r.takeOver()
	if len(r.unloaded) != 1 {
		t.Fatalf("there are %d segments", len(r.unloaded))
	}
	r.load(r.unloaded[0])
	if known, _ := r.Recall("", lone); known.GetVersion() != version {
		t.Errorf("got {%v}", known)
	}
}

func TestAFloodCostsOnlyItsOwnTokenItsOutcomes(t *testing.T) {
	r := newReplyRig(t, ReplyLimits{Age: time.Hour, Bytes: 1 << 20})
	good, first := r.newWrite(0, 1, 1), r.newWrite(1, 1, 1)
	version := r.apply("good", good, nil)
	r.apply("a", first, nil)
	refusal := api.Errorf(api.Code_DENIED, strings.Repeat("/long", 100), "no")
	for client := range uint64(30_000) {
		r.apply(string(rune('a'+client%8)), r.newWrite(2+client, 1, 1), refusal) // Together they could fill it twice.
		if client%5000 == 0 {
			r.checkpoint()
		}
	}
	r.checkpoint()
	r.takeOver()
	stored := 0
	for _, s := range r.unloaded {
		r.load(s)
		stored += s.size
	}
	if known, _ := r.Recall("good", good); known.GetVersion() != version {
		t.Errorf("another token got {%v}", known)
	}
	if known, _ := r.Recall("a", first); !known.GetStale() {
		t.Errorf("a flooding token got {%v}", known)
	}
	if r.Bytes() > r.limits.Bytes || stored > 2*r.limits.Bytes {
		t.Errorf("the cache takes %d bytes, and its segments hold %d", r.Bytes(), stored)
	}
}

// A client goes on asking about a write in doubt, and until that has an outcome, all its later ones are kept.
func TestTheWriteThatAClientWaitsForIsNotKeptOutByItsLaterOnes(t *testing.T) {
	r := newReplyRig(t, ReplyLimits{Age: time.Hour, Bytes: 1 << 30})
	const held = 2
	for sequence := range uint64(maxAnswers) {
		r.apply("", r.newWrite(1, held+1+sequence, held-1), nil)
	}
	if known, _ := r.Recall("", r.newWrite(1, held+1+maxAnswers, held)); known.GetError().GetCode() != api.Code_OVERLOADED {
		t.Errorf("one write too many got {%v}", known)
	}
	if known, _ := r.Recall("", r.newWrite(1, held, held-1)); known != nil {
		t.Errorf("the write that holds up the rest got {%v}", known)
	}
}
