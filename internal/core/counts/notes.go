package counts

// A backup has counts of its own, and keeps the list of its objects in the same table, as notes.

import (
	"slices"
	"strings"
)

// Note is a row that means nothing to the counts. An empty value stands for no row.
type Note struct{ Key, Value string }

// SetNote sets or removes a note, and returns its former value.
func (t *Table) SetNote(n Note) (former string, err error) {
	former, err = t.Note(n.Key)
	switch {
	case err != nil || former == n.Value:
		return former, err
	case n.Value == "":
		return former, t.rows.Delete(&t.tree, noteSection+n.Key)
	}
	return former, t.rows.Put(&t.tree, noteSection+n.Key, n.Value)
}

// Note returns the value of a note.
func (t *Table) Note(key string) (string, error) {
	value, _, err := t.rows.Get(t.tree, noteSection+key)
	return value, err
}

// PrefetchNotes hints that these notes will be asked for.
func (t *Table) PrefetchNotes(keys []string) error {
	rows := make([]string, len(keys))
	for i, key := range keys {
		rows[i] = noteSection + key
	}
	slices.Sort(rows)
	return t.prefetch(rows)
}

// Notes returns at most limit of the notes whose keys have a prefix, from a key on.
func (t *Table) Notes(prefix, from string, limit int) ([]Note, error) {
	rows, err := t.page(noteSection+max(prefix, from), after(noteSection+prefix), limit)
	notes := make([]Note, len(rows))
	for i, r := range rows {
		notes[i] = Note{r.key[len(noteSection):], r.value}
	}
	return notes, err
}

// DiffNotes visits the notes in which a later table differs from t. Both must be read through one source.
func (t *Table) DiffNotes(later *Table, visit func(key, before, after string) error) error {
	for differ := t.rows.Diff(t.tree, later.tree); ; {
		pair, more, err := differ.Next()
		if !more {
			return err
		}
		if key, isNote := strings.CutPrefix(pair.Key, noteSection); isNote && pair.Before != pair.After {
			if err := visit(key, pair.Before, pair.After); err != nil {
				return err
			}
		}
	}
}
