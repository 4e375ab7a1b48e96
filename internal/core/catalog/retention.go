package catalog

// Retention is how long a tree keeps every version, and what was deleted. A time of 0 is one that is not stated.
type Retention struct{ HistoryMs, TrashMs int64 }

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
	return Retention{HistoryMs: int64(history.Value.GetValue()), TrashMs: int64(trash.Value.GetValue())}, nil
}

// Rows returns the rows of a tree that states just r.
func (r Retention) Rows() []Change {
	row := func(key string, ms int64) Change {
		if ms <= 0 {
			return Settings.Delete(key)
		}
		return Settings.Set(key, &Setting{Value: uint64(ms)})
	}
	return []Change{row(HistoryKey, r.HistoryMs), row(TrashKey, r.TrashMs)}
}
