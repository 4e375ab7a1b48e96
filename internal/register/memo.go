package register

// A process that has crashed leaves no final record, but its machine's memory outlasts it, and no backup of the disk holds that.
// So a node keeps a memo there: the hash of the record on its disk. If the next incarnation finds the two alike, the disk
// has all that was promised or acknowledged on this machine.
//
// The member may have run somewhere else meanwhile, as on another machine or in a container, and have left this memo
// and this disk behind together. So a node is trusted once a quorum knows of no such admission: see admissions.go.
//
// Invariants:
//   - The memo names a record before anything is answered that rests on that record.
//   - Only a proven incarnation keeps a memo. Any other erases it with its first write.
//   - Beside a final record, a memo counts only once a holder has voided that, and is one of the quorum.
//
// It is assumed that no machine's memory goes back in time, and that nobody vouches for a member which has left a memo behind.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"maps"
	"slices"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// Memory keeps a member's memo for each register, until the machine restarts. It may lose one at any time, but
// never gives one that is damaged, or that a later Write has replaced.
type Memory interface {
	Read(identity string) []byte
	Write(identity string, memo []byte)
	Close()
}

// memo is a node's use of a Memory. Once the node runs, only the goroutine that saves the record changes it.
type memo struct {
	memory  Memory // It may be nil.
	matched bool   // The disk was as the memo said when the node started.
	saved   []byte // This is the hash of the last record that was saved, if the memo names that.
}

// compare takes the record that the disk holds at the start.
func (m *memo) compare(identity string, record []byte) {
	if m.memory == nil || identity == "" {
		return
	}
	sum := sha256.Sum256(record)
	for named := range slices.Chunk(m.memory.Read(identity), sha256.Size) {
		if bytes.Equal(named, sum[:]) {
			m.matched, m.saved = true, sum[:]
		}
	}
}

// around saves a record. A crash may come on either side of that write, so for its length the memo names both records.
func (m *memo) around(identity string, record []byte, t trust, save func() error) error {
	if m.memory == nil {
		return save()
	}
	if t != proven {
		m.saved = nil
		m.memory.Write(identity, nil)
		return save()
	}
	sum := sha256.Sum256(record)
	m.memory.Write(identity, slices.Concat(m.saved, sum[:]))
	if err := save(); err != nil {
		return err
	}
	m.saved = sum[:]
	m.memory.Write(identity, m.saved)
	return nil
}

func (m *memo) close() {
	if m.memory != nil {
		m.memory.Close()
	}
}

// recalling reports whether the memo may yet prove this incarnation. Once that has promised a ballot, it has no memo left.
// The caller holds n.mu.
func (n *Node) recalling() bool {
	tip := n.record.GetTip()
	// A holder of an earlier release does not note that it has given a record out. Any ballot with such a node may admit anybody.
	holdersNote := len(tip.GetHolders()) == 0 || admissionsOf(n.record).GetAnybody() < tip.GetBallot()
	return n.trust == doubted && n.saving.revision == 0 && n.memo.matched && holdersNote
}

// recall trusts this incarnation if a roll bears out its memo, and brings the roll up to date.
func (n *Node) recall(ctx context.Context, r roll) {
	if !r[n.address].GetRecalling() || r[n.address].GetIncarnation() != n.incarnation || !r.bearsOut(n.address) {
		return
	}
	if tip := r[n.address].GetRecord().GetTip(); len(tip.GetHolders()) > 0 {
		voided := n.peers.gather(ctx, r.able(tip.GetHolders()).addresses(), func(ctx context.Context, holder string) (*pb.Report, error) {
			if err := n.voidAt(ctx, holder, tip); err != nil {
				return nil, err
			}
			return n.peers.describeOne(ctx, holder)
		}, nil)
		maps.Copy(r, voided)
		sure := r.witnesses(n.address).able(voided.addresses()).any(func(holder *pb.Report) bool {
			// One that has gone back to an earlier release since has lost its notes.
			return admissionsOf(holder.GetRecord()).GetAnybody() < tip.GetBallot()
		})
		if !sure || !r.bearsOut(n.address) {
			return
		}
	}
	n.mu.Lock()
	if n.recalling() {
		n.trust = proven
		n.logger.Info("register: the disk is as this machine remembers it, so this node is trusted")
	}
	n.mu.Unlock()
	r[n.address] = n.describe()
}
