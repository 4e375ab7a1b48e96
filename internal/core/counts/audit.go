package counts

// The audit checks every count with one number for its memory. Give each object a weight, by hashing its key. Then
//
//	Σ count × weight, over the table   =   Σ weight, over the roots and the references of the table's nodes
//
// if all counts are right, and otherwise only by a chance of about one in 2^64. Nodes form no cycle, so right counts
// also mean that the table has just what the roots and the Dying queue reach.
//
// A pass goes through the rows in order, and reads each node once. Row.AuditBalance is the left side less the nodes'
// share of the right, for the rows before Row.AuditNext. Each change to such a row adjusts it. So collection goes on
// between the steps, and the audit holds no version and no garbage, however long it takes.

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/coppicefs/coppice/internal/core/block"
)

func weigh(rowKey string, offset uint32) uint64 {
	b := append(make([]byte, 0, 48), rowKey...)
	return Digest(block.Sum(binary.BigEndian.AppendUint32(b, offset)))
}

func (r References) weight() (sum uint64) {
	var key []byte
	for i := range r {
		key = appendRowKey(key[:0], &r[i])
		sum += weigh(string(key), r[i].Offset)
	}
	return sum
}

// audited reports whether the pass that is under way has been through a row.
func (t *Table) audited(rowKey string) bool { return rowKey < t.Row.GetAuditNext() }

// auditedWeight returns the weight of a node's references, if the pass has been through its row.
func (t *Table) auditedWeight(n Node) uint64 {
	if !t.Auditing() || !t.audited(string(appendRowKey(nil, &n.Ref))) {
		return 0
	}
	return n.References.weight()
}

// BeginAudit starts a pass, in place of any that is under way.
func (t *Table) BeginAudit() { t.Row.AuditNext, t.Row.AuditBalance = blockSection, 0 }

// Auditing reports whether a pass is under way.
func (t *Table) Auditing() bool { return t.Row.GetAuditNext() != "" }

// Audit takes the pass on by at most limit rows, or ends it. The Born queue must be empty.
// Read must call visit, from one goroutine at a time, with each node of the stripes that it is given.
// If read fails, the table is as it was.
func (t *Table) Audit(limit int, read func(stripes []*Stripe, visit func(Node)) error) error {
	rows, err := t.page(t.Row.GetAuditNext(), after(chunkSection), limit)
	if err != nil {
		return err
	}
	if len(rows) == 0 {
		return t.endAudit()
	}
	stripes, err := decodeStripes(rows)
	if err != nil {
		return err
	}
	var balance uint64
	var ofNodes []*Stripe
	for _, s := range stripes {
		for _, m := range s.Members {
			balance += m.count * weigh(s.key, m.Offset)
		}
		if s.Pack.Kind == block.Nodes {
			ofNodes = append(ofNodes, s)
		}
	}
	if err := read(ofNodes, func(n Node) { balance -= n.References.weight() }); err != nil {
		return err
	}
	t.Row.AuditBalance += balance
	t.Row.AuditNext = rows[len(rows)-1].key + "\x00"
	return nil
}

func (t *Table) endAudit() error {
	rows, err := t.page(rootSection, after(rootSection), math.MaxInt)
	if err != nil {
		return err
	}
	roots, err := decodeRefs(rows)
	if err != nil {
		return err
	}
	if References(roots).weight() != t.Row.GetAuditBalance() {
		return fmt.Errorf("%w: the audit found that they do not add up to the references in the tree", ErrMiscount)
	}
	t.Row.AuditNext, t.Row.AuditBalance = "", 0
	return nil
}

// Compare checks the table against all the references that a trace has met, with each root once.
// While nodes are dying a count may be higher. It takes memory for every object, so it is for tests.
func (t *Table) Compare(roots References, nodes []Node) error {
	distinct := map[string]block.Ref{}
	for _, root := range roots {
		distinct[keyIn("", &root)] = root
	}
	lists := []References{nil}
	for _, root := range distinct {
		lists[0] = append(lists[0], root)
	}
	for _, n := range nodes {
		lists = append(lists, n.References)
	}
	var traced uint64
	err := t.eachStripe(lists, func(s *Stripe, within []*block.Ref) error {
		for _, object := range within {
			i, found := s.find(object.Offset)
			if !found || s.Members[i].count == 0 {
				return fmt.Errorf("%w: a trace found more references to %s", ErrMiscount, describe(object))
			}
			s.Members[i].count--
			traced++
		}
		return nil
	})
	if err != nil {
		return err
	}
	dying, err := t.Queued(Dying, 1)
	if err != nil || len(dying) > 0 {
		return err
	}
	rows, err := t.page(blockSection, after(chunkSection), math.MaxInt)
	if err != nil {
		return err
	}
	stripes, err := decodeStripes(rows)
	if err != nil {
		return err
	}
	var counted uint64
	for _, s := range stripes {
		for _, m := range s.Members {
			counted += max(1, m.count)
		}
	}
	if counted != traced {
		return fmt.Errorf("%w: %d references are counted, and a trace found %d", ErrMiscount, counted, traced)
	}
	return nil
}
