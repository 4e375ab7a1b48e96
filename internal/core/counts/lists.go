package counts

// The table also has the lists of work that the counts have left for the collector. They are stored with the counts
// that caused them, so a collector that dies forgets nothing.

import (
	"math"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
)

func deadPrefix(version uint64) string {
	return string(codec.AppendFixed([]byte(deadSection), version))
}

// ListDead records that no version from this one on has these chunks, or keeps a version that has.
func (t *Table) ListDead(version uint64, chunks References) error {
	prefix := deadPrefix(version)
	for i := range chunks {
		if err := t.rows.Put(&t.tree, keyIn(prefix, &chunks[i]), string(chunks[i].Append(nil))); err != nil {
			return err
		}
	}
	return nil
}

// Dead visits the chunks that were listed as dead from a version on, at most limit at a time.
func (t *Table) Dead(version uint64, limit int, visit func(References) error) error {
	for from := deadPrefix(version); ; {
		rows, err := t.page(from, after(deadSection), limit)
		if err != nil || len(rows) == 0 {
			return err
		}
		chunks, err := decodeRefs(rows)
		if err != nil {
			return err
		}
		if err := visit(chunks); err != nil {
			return err
		}
		from = rows[len(rows)-1].key + "\x00"
	}
}

// ForgetDead drops the lists of the dead.
func (t *Table) ForgetDead() error {
	old, err := t.page(deadSection, after(deadSection), 1)
	if err != nil || len(old) == 0 {
		return err
	}
	return t.rows.DeleteBefore(&t.tree, after(deadSection))
}

// Suspect notes that a pack may be dead or sparse.
func (t *Table) Suspect(id block.PackID) error {
	return t.rows.Put(&t.tree, packKey(suspectSection, id), "")
}

// Acquit undoes Suspect.
func (t *Table) Acquit(id block.PackID) error {
	return t.rows.Delete(&t.tree, packKey(suspectSection, id))
}

// Suspects visits those packs, the newest first and at most limit at a time. The visit may change the table.
func (t *Table) Suspects(limit int, visit func([]block.PackID) error) error {
	for from := suspectSection; ; {
		rows, err := t.page(from, after(suspectSection), limit)
		if err != nil || len(rows) == 0 {
			return err
		}
		packs := make([]block.PackID, len(rows))
		for i, r := range rows {
			packs[i] = decodePack(codec.NewReader(r.key[len(suspectSection):]))
		}
		if err := visit(packs); err != nil {
			return err
		}
		from = rows[len(rows)-1].key + "\x00"
	}
}

func leaseKey(lease block.WriteLease) string {
	return string(codec.AppendFixed(appendNumber([]byte(leaseSection), lease.Number), lease.Nonce))
}

// Spare notes a write lease that was live when the objects of its time were judged.
func (t *Table) Spare(lease block.WriteLease) error { return t.rows.Put(&t.tree, leaseKey(lease), "") }

// Unspare undoes Spare.
func (t *Table) Unspare(lease block.WriteLease) error { return t.rows.Delete(&t.tree, leaseKey(lease)) }

// Spared returns those write leases.
func (t *Table) Spared() ([]block.WriteLease, error) {
	rows, err := t.page(leaseSection, after(leaseSection), math.MaxInt)
	leases := make([]block.WriteLease, len(rows))
	for i, r := range rows {
		in := codec.NewReader(r.key[len(leaseSection):])
		leases[i] = block.WriteLease{Number: ^in.Fixed(), Nonce: in.Fixed()}
	}
	return leases, err
}
