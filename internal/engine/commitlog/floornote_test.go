package commitlog

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
)

// Committers with caches of any size follow one another, and load or lose segments in any order.
func TestAWriteThatWasAnsweredIsNeverNewAgain(t *testing.T) {
	type sent struct {
		who      string
		write    *api.Write
		answered bool
	}
	for seed := range uint64(30) {
		dice := rand.New(rand.NewPCG(seed, 0))
		r := newReplyRig(t, ReplyLimits{Age: time.Minute, Bytes: 1 << 20})
		var writes []*sent
		for sequence := uint64(1); sequence < 400; sequence++ {
			switch n := dice.IntN(20); {
			case n == 0:
				r.nowMs += dice.Int64N(40_000)
				r.checkpoint()
			case n == 1:
				r.limits.Bytes = 1000 << dice.IntN(8)
				r.takeOver()
			case n < 4 && len(r.Unloaded()) > 0:
				s := r.Unloaded()[dice.IntN(len(r.Unloaded()))]
				if dice.IntN(4) == 0 {
					r.Merge(s.Lost())
				} else {
					r.load(s)
				}
			default:
				awaited := sequence - dice.Uint64N(sequence)
				s := &sent{who: string(rune('a' + dice.IntN(3))), write: r.newWrite(dice.Uint64N(12), sequence, awaited)}
				if known, certain := r.Recall(s.who, s.write); known != nil || !certain {
					t.Fatalf("seed %d: a fresh write got {%v}, %v", seed, known, certain)
				}
				writes = append(writes, s)
				s = writes[len(writes)-1-dice.IntN(1+dice.IntN(len(writes)))]
				known, certain := r.Recall(s.who, s.write)
				if known == nil && certain && !s.answered {
					r.apply(s.who, s.write, nil)
				} else if note, needed := r.FloorNote(s.who, s.write); known.GetStale() && needed {
					r.version++
					c := &Commit{ID: ID{Number: r.version}, TimeMs: r.nowMs, Outcomes: []Outcome{note}}
					r.Record(c, note)
					r.tail = append(r.tail, c)
				}
				s.answered = s.answered || certain
			}
			for _, s := range writes {
				if known, certain := r.Recall(s.who, s.write); s.answered && known == nil && certain {
					t.Fatalf("seed %d: {%v} of %q is new again", seed, s.write, s.who)
				}
			}
		}
	}
}
