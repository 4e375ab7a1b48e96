package catalog

// delays is keyed by Ascending of a delay's UntilMs, and holds its First.
// It lies among the settings, where it is read together with the horizon.
var delays = Table[*Setting]{Settings.Key("delay-")}

// Delay says that a version, and so all after it, could not be read until some time. A commit is dated when it is made,
// but it is published only once it is stored, which may be much later.
type Delay struct {
	First   uint64
	UntilMs int64
}

// DelayAt returns the first delay that had not ended at a time. Its First is 0 if there is none.
func (b Catalog) DelayAt(timeMs int64) (Delay, error) {
	row, err := delays.First(b, Ascending(uint64(max(timeMs, 0))+1))
	return Delay{First: row.Value.GetValue(), UntilMs: int64(Number(row.Key))}, err
}

// RecordDelays returns the changes that add those of some delays which the catalog lacks and the history needs.
// They also remove some that it no longer needs, and more than they add.
func (b Catalog) RecordDelays(more []Delay) (changes []Change, _ error) {
	horizon, err := b.Horizon()
	if err != nil {
		return nil, err
	}
	for _, d := range more {
		key := Ascending(uint64(d.UntilMs))
		has, err := delays.Has(b, key)
		if err != nil {
			return nil, err
		}
		if !has && d.First >= horizon {
			changes = append(changes, delays.Set(key, &Setting{Value: d.First}))
		}
	}
	most := 8 * len(changes)
	for row, err := range delays.Scan(b, "") {
		if err != nil || len(changes) == most || row.Value.GetValue() >= horizon {
			return changes, err
		}
		changes = append(changes, delays.Delete(row.Key))
	}
	return changes, nil
}
