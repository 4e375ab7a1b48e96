package catalog

import "time"

// Retention is how long a tree keeps every version, and what was deleted. A time of 0 is one that is not stated.
type Retention struct{ History, Trash time.Duration }

// Retention returns the times that the tree states.
func (b Catalog) Retention() (Retention, error) {
	history, err := Settings.Get(b, HistoryKey)
	if err != nil {
		return Retention{}, err
	}
	trash, err := Settings.Get(b, TrashKey)
	if err != nil {
		return Retention{}, err
	}
	return Retention{
		History: time.Duration(history.Value.GetValue()) * time.Millisecond,
		Trash:   time.Duration(trash.Value.GetValue()) * time.Millisecond,
	}, nil
}

// Rows returns the rows of a tree that states just r.
func (r Retention) Rows() []Change {
	row := func(key string, d time.Duration) Change {
		if d <= 0 {
			return Settings.Delete(key)
		}
		return Settings.Set(key, &Setting{Value: uint64(max(1, d.Milliseconds()))})
	}
	return []Change{row(HistoryKey, r.History), row(TrashKey, r.Trash)}
}
