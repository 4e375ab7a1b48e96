package counts

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/core/block"
)

// Queue is a set of nodes that have to be read.
type Queue string

// The queues.
const (
	Born  Queue = queueSection + "b" // The references of these nodes have yet to be counted.
	Dying Queue = queueSection + "d" // Nothing refers to these nodes, and their own references are still counted.
)

var errBornWait = errors.New("references cannot be taken away while others have yet to be counted")

// Queued returns the first nodes of a queue. They come pack by pack, the newest first. A node is written after all
// that it refers to, so in that order each pack need be read only once.
func (t *Table) Queued(q Queue, limit int) ([]block.Ref, error) {
	rows, err := t.page(string(q), after(string(q)), limit)
	if err != nil {
		return nil, err
	}
	return decodeRefs(rows)
}

// AddRoots counts those of some objects that are not roots yet. It returns the roots that are not among them.
func (t *Table) AddRoots(roots References) (stale References, err error) {
	wanted := make(map[string]*block.Ref, len(roots))
	for i := range roots {
		wanted[keyIn(rootSection, &roots[i])] = &roots[i]
	}
	rows, err := t.page(rootSection, after(rootSection), math.MaxInt)
	if err != nil {
		return nil, err
	}
	var unwanted []row
	for _, r := range rows {
		if wanted[r.key] == nil {
			unwanted = append(unwanted, r)
		}
		delete(wanted, r.key)
	}
	var fresh References
	for _, key := range slices.Sorted(maps.Keys(wanted)) {
		fresh = append(fresh, *wanted[key])
		if err := t.rows.Put(&t.tree, key, string(wanted[key].Append(nil))); err != nil {
			return nil, err
		}
	}
	if err := t.update(t.increment, fresh); err != nil {
		return nil, err
	}
	return decodeRefs(unwanted)
}

// DropRoots uncounts some roots, and returns the chunks that nothing refers to any more.
func (t *Table) DropRoots(stale References) (dead References, err error) {
	for i := range stale {
		if err := t.rows.Delete(&t.tree, keyIn(rootSection, &stale[i])); err != nil {
			return nil, err
		}
	}
	return t.uncount(stale)
}

// Adopt counts the references of some nodes, and takes those out of the Born queue.
func (t *Table) Adopt(nodes []Node) error {
	lists := make([]References, len(nodes))
	for i, n := range nodes {
		if err := t.dequeue(Born, &n.Ref); err != nil {
			return err
		}
		t.Row.AuditBalance -= t.auditedWeight(n)
		lists[i] = n.References
	}
	return t.update(t.increment, lists...)
}

// Release uncounts the references of some nodes of the Dying queue, and takes those out of the table.
// It returns the chunks that nothing refers to any more.
func (t *Table) Release(nodes []Node) (dead References, err error) {
	released, lists := make(References, len(nodes)), make([]References, len(nodes))
	for i, n := range nodes {
		if err := t.dequeue(Dying, &n.Ref); err != nil {
			return nil, err
		}
		t.Row.AuditBalance += t.auditedWeight(n)
		released[i], lists[i] = n.Ref, n.References
	}
	if err := t.update(t.remove, released); err != nil {
		return nil, err
	}
	return t.uncount(lists...)
}

// Has reports whether an object is in the table.
func (t *Table) Has(object *block.Ref) (bool, error) {
	s, err := t.stripe(string(appendRowKey(nil, object)))
	if err != nil {
		return false, err
	}
	_, found := s.find(object.Offset)
	return found, nil
}

// Uncounted returns those of some objects that are not in the table.
func (t *Table) Uncounted(objects References) (uncounted References, err error) {
	err = t.eachStripe([]References{objects}, func(s *Stripe, within []*block.Ref) error {
		for _, object := range within {
			if _, found := s.find(object.Offset); !found {
				uncounted = append(uncounted, *object)
			}
		}
		return nil
	})
	return uncounted, err
}

func (t *Table) uncount(lists ...References) (dead References, err error) {
	born, err := t.Queued(Born, 1)
	if err != nil {
		return nil, err
	}
	if len(born) > 0 {
		return nil, errBornWait
	}
	err = t.update(func(s *Stripe, object *block.Ref) error {
		i, found := s.find(object.Offset)
		if !found || s.Members[i].count == 0 {
			return fmt.Errorf("%w: %s has more references than were counted", ErrMiscount, describe(object))
		}
		s.Members[i].count--
		if t.audited(s.key) {
			t.Row.AuditBalance -= weigh(s.key, object.Offset)
		}
		switch {
		case s.Members[i].count > 0:
			return nil
		case object.Pack.Kind == block.Nodes:
			return t.enqueue(Dying, object)
		case IsChunk(object):
			dead = append(dead, *object)
		}
		return t.remove(s, object)
	}, lists...)
	return dead, err
}

func (t *Table) increment(s *Stripe, object *block.Ref) error {
	i, found := s.find(object.Offset)
	if !found {
		s.Members = slices.Insert(s.Members, i, Member{Offset: object.Offset, Length: object.Length})
		s.Sum += Digest(object.Hash)
	}
	if planted.On(planted.CountTwoAtMost) && s.Members[i].count == 2 {
		return nil
	}
	s.Members[i].count++
	if t.audited(s.key) {
		t.Row.AuditBalance += weigh(s.key, object.Offset)
	}
	switch {
	case object.Pack.Kind != block.Nodes || s.Members[i].count > 1:
		return nil
	case found: // Its own references have not been uncounted.
		return t.dequeue(Dying, object)
	}
	return t.enqueue(Born, object)
}

// remove takes out an object that has no references.
func (t *Table) remove(s *Stripe, object *block.Ref) error {
	i, found := s.find(object.Offset)
	if !found || s.Members[i].count != 0 {
		return fmt.Errorf("%w: %s is not dying", ErrMiscount, describe(object))
	}
	s.Members = slices.Delete(s.Members, i, i+1)
	s.Sum -= Digest(object.Hash)
	return nil
}

func (t *Table) enqueue(q Queue, node *block.Ref) error {
	return t.rows.Put(&t.tree, keyIn(string(q), node), string(node.Append(nil)))
}

func (t *Table) dequeue(q Queue, node *block.Ref) error {
	return t.rows.Delete(&t.tree, keyIn(string(q), node))
}

// update makes one change for each reference. A pack that loses a block becomes a suspect.
func (t *Table) update(change func(*Stripe, *block.Ref) error, lists ...References) error {
	return t.eachStripe(lists, func(s *Stripe, within []*block.Ref) error {
		before := len(s.Members)
		for _, object := range within {
			if err := change(s, object); err != nil {
				return err
			}
		}
		if len(s.Members) < before && !s.ofChunk() {
			if err := t.Suspect(s.Pack); err != nil {
				return err
			}
		}
		return t.putStripe(s)
	})
}

// eachStripe sorts references by their rows, and visits each row once.
func (t *Table) eachStripe(lists []References, visit func(*Stripe, []*block.Ref) error) error {
	groups := map[string]*[]*block.Ref{}
	var key []byte
	for _, list := range lists {
		for i := range list {
			key = appendRowKey(key[:0], &list[i])
			group := groups[string(key)]
			if group == nil {
				group = new([]*block.Ref)
				groups[string(key)] = group
			}
			*group = append(*group, &list[i])
		}
	}
	keys := slices.Sorted(maps.Keys(groups))
	if err := t.prefetch(keys); err != nil {
		return err
	}
	for _, key := range keys {
		s, err := t.stripe(key)
		if err != nil {
			return err
		}
		within := *groups[key]
		slices.SortFunc(within, func(a, b *block.Ref) int { return cmp.Compare(a.Offset, b.Offset) })
		if err := visit(s, within); err != nil {
			return err
		}
	}
	return nil
}
