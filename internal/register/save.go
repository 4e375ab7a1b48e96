package register

import (
	"context"
	"errors"
	"fmt"
	"github.com/coppicefs/coppice/internal/base/stage"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/internal/base/planted"
	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// maxHeld bounds the acknowledgements that wait for a stalled disk.
const maxHeld = 64

// A disk that hangs returns no error, and in a quiet register nothing would wait for it. So a member that has had nothing
// to write for idleWriteAfter writes its record again, and reports a write that has taken stalledAfter.
const idleWriteAfter, stalledAfter = 3 * time.Second, 4 * time.Second

// saving tracks how far the disk is behind the record in memory.
type saving struct {
	revision uint64    // of the record in memory
	durable  uint64    // of the record on disk
	err      error     // from the last write
	began    time.Time // of the write under way, if there is one
	held     []heldAck
}

// heldAck is an acknowledgement that is true once a revision is on disk.
type heldAck struct {
	revision uint64
	message  *raftpb.Message
}

// hold keeps acknowledgements until the present revision is on disk. A later
// one covers an earlier, so it may take its place.
func (s *saving) hold(acks []*raftpb.Message) {
	for _, m := range acks {
		if n := len(s.held); n == maxHeld || (n > 0 && s.held[n-1].revision == s.revision) {
			s.held = s.held[:n-1]
		}
		s.held = append(s.held, heldAck{s.revision, m})
	}
}

func (n *Node) releaseAcks() {
	s := &n.saving
	for ; len(s.held) > 0 && s.held[0].revision <= s.durable; s.held = s.held[1:] {
		if m := s.held[0].message; m.GetTo() == n.group.seat {
			n.group.step(m)
		} else {
			n.send(m)
		}
	}
}

// load reads the record. One that is damaged is no worse than one that is lost.
func (n *Node) load(dir string) (err error) {
	if n.disk == nil {
		if n.disk, err = openFileDisk(dir); err != nil {
			return fmt.Errorf("register: %w", err)
		}
	}
	data, parcels, err := n.disk.Load()
	if err != nil {
		return errors.Join(fmt.Errorf("register: %w", err), n.disk.Close())
	}
	if n.record, err = decodeRecord(data); err != nil {
		n.logger.Warn("register: the record is damaged; starting as if the disk were empty", "error", err)
		n.record = new(pb.Record)
	}
	if planted.On(planted.LoadBare) {
		parcels = make([][]byte, len(parcels))
	}
	n.record = recordWith(n.record, parcels)
	n.memo.compare(n.record.GetIdentity(), data)
	return nil
}

func decodeRecord(data []byte) (*pb.Record, error) {
	record := new(pb.Record)
	if err := proto.Unmarshal(data, record); err != nil {
		return nil, err
	}
	if tip := record.GetTip(); tip != nil {
		return record, errors.Join(checkIdentity(record.GetIdentity()), checkStart(tip.GetMembers(), tip.GetState()))
	}
	return record, nil
}

// save replaces the record in memory, and returns the revision to wait for.
func (n *Node) save(identity string, promised uint64, tip *pb.Tip) uint64 {
	n.record = &pb.Record{Identity: identity, Promised: promised, Tip: tip, Admissions: n.record.GetAdmissions()}
	n.saving.revision++
	select {
	case n.dirty <- struct{}{}:
	default:
	}
	return n.saving.revision
}

// awaitSaved returns nil once the revision is on disk.
func (n *Node) awaitSaved(ctx context.Context, revision uint64) error {
	var failure error
	err := n.await(ctx, func() bool {
		if n.saving.durable >= revision {
			return true
		}
		failure = n.saving.err
		return failure != nil
	})
	return errors.Join(err, failure)
}

// keepSaving writes the newest record whenever there is one, so all the changes
// made during one write share the next.
func (n *Node) keepSaving(ctx context.Context) {
	for idle := time.NewTimer(idleWriteAfter); ; idle.Reset(idleWriteAfter) {
		select {
		case <-n.dirty:
		case <-idle.C:
			n.tryDisk()
		case <-ctx.Done():
			return
		}
		for n.writeRecord() != nil && n.clock.sleep(ctx, retryTicks) {
		}
	}
}

// tryDisk has the record written again, if other members count on this one, or the disk has dropped parcels to erase.
func (n *Node) tryDisk() {
	file, isFile := n.disk.(*fileDisk)
	erases := isFile && file.mustErase()
	n.mu.Lock()
	defer n.mu.Unlock()
	if r := n.record; n.group != nil && (erases || len(r.GetTip().GetMembers()) > 1) {
		n.save(r.GetIdentity(), r.GetPromised(), r.GetTip())
	}
}

// writeRecord makes one write. If that fails the node steps aside, and the
// leader takes it in again when its disk works.
func (n *Node) writeRecord() error {
	n.mu.Lock()
	record, s, trust := n.record, n.saving, n.trust
	if s.durable == s.revision {
		n.mu.Unlock()
		return nil
	}
	began := time.Now()
	n.saving.began = began
	n.mu.Unlock()
	data := encode(recordWith(record, nil))
	err := n.memo.around(record.GetIdentity(), data, trust, func() error { return n.disk.Save(data, parcelsOf(record)...) })
	took := time.Since(began)
	stage.Note("r.sync", took)
	if err != nil && s.err == nil {
		n.logger.Error("register: stepping aside until the disk can be written", "error", err)
	}
	n.update(func() {
		n.saving.began = time.Time{}
		if n.saving.err = err; err != nil {
			n.leave()
		} else {
			n.saving.durable = s.revision
			n.speed.syncs = n.speed.syncs.with(took)
		}
	})
	return err
}
