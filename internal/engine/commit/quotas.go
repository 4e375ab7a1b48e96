package commit

// A quota is part of its directory's entry, where each write checks it for nothing. But a restore links a whole
// subtree without a look inside, and would bring back old quotas with it. So the catalog lists the paths at which
// a quota has been set or cleared, and a copy that replaces a directory looks at just those beneath it.
// The list follows moves, as locks do.
//
// A row has the quota too, and its version. So a restore need not look into what it replaces, which may be damaged,
// or may have been removed and made again. It keeps the quota that it brings, unless the row is newer.

import (
	"cmp"
	"path"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// quotaHolder is a directory whose quota is to outlast a copy. Its totals are the most that it may have beyond that quota.
type quotaHolder struct {
	path  string
	entry *namespace.Entry
}

// quotaKey returns a directory's key, with which those of all beneath it start.
func quotaKey(dir string) string { return strings.TrimSuffix(dir, "/") + "/" }

// quotasWithin returns the rows of a directory, and of those beneath it.
func quotasWithin(b catalog.Catalog, dir string) (rows []catalog.Item[*catalog.LastQuota], _ error) {
	prefix := quotaKey(dir)
	for row, err := range catalog.QuotaPaths.Scan(b, prefix) {
		if err != nil || !strings.HasPrefix(row.Key, prefix) {
			return rows, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// moveQuotaKeys follows a move that has been made.
func (tx transaction) moveQuotaKeys(from, to string) error {
	rows, err := quotasWithin(tx.draft.Catalog(), from)
	if err != nil {
		return err
	}
	var changes []catalog.Change
	for _, row := range rows {
		last := row.Value
		if row.Key == quotaKey(from) { // It may have been moved over a directory with a tighter quota.
			moved, err := tx.presentDirectory(to)
			if err != nil {
				return err
			}
			last = tx.lastQuota(quotaOf(moved))
		} else if last.GetVersion() != 0 {
			last.Version = tx.commit.Number
		}
		changes = append(changes, catalog.QuotaPaths.Delete(row.Key), catalog.QuotaPaths.Set(to+row.Key[len(from):], last))
	}
	return tx.draft.Set(changes...)
}

func (tx transaction) lastQuota(q *api.Quota) *catalog.LastQuota {
	return &catalog.LastQuota{Bytes: q.GetBytes(), Entries: q.GetEntries(), Version: tx.commit.Number}
}

func (tx transaction) noteQuota(op *api.Update) error {
	if op.GetQuota() == nil {
		return nil
	}
	return tx.draft.Set(catalog.QuotaPaths.Set(quotaKey(op.GetPath()), tx.lastQuota(op.GetQuota())))
}

// quotaOf returns nil for an entry that is nil, or has no quota.
func quotaOf(dir *namespace.Entry) *api.Quota {
	if dir == nil || dir.Extra == nil || dir.Extra.QuotaBytes == 0 && dir.Extra.QuotaEntries == 0 {
		return nil
	}
	return &api.Quota{Bytes: dir.Extra.QuotaBytes, Entries: dir.Extra.QuotaEntries}
}

// directoryIn returns nil if a path leads to no directory.
func (tx transaction) directoryIn(top *namespace.Entry, dir string) (*namespace.Entry, error) {
	reader, _ := tx.tree.View()
	found, err := reader.Lookup(top, dir)
	switch {
	case namespace.Absent(err):
		return nil, nil
	case err != nil || !found.IsDir():
		return nil, err
	}
	return new(*found.Entry), nil
}

func (tx transaction) presentDirectory(dir string) (*namespace.Entry, error) {
	_, root := tx.tree.View()
	return tx.directoryIn(root, dir)
}

// quotasToKeep returns the quotas that the listed directories are to have once a copy has been made.
func (tx transaction) quotasToKeep(index int, op *api.Copy) (holders []quotaHolder, _ error) {
	restores := op.GetAt().GetWhich() != nil && op.GetFrom() == op.GetTo()
	if !op.GetReplace() && !restores || tx.GetWho() == Discarder { // A discard brings the quotas of the present.
		return nil, nil
	}
	rows, err := quotasWithin(tx.draft.Catalog(), op.GetTo())
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		h := quotaHolder{path: path.Clean(row.Key)}
		if restores && row.Value.GetVersion() != 0 {
			h.entry, err = tx.quotaAfterRestore(tx.startOf(index), op.GetTo(), h.path, row.Value)
		} else {
			h.entry, err = tx.presentDirectory(h.path)
		}
		if err != nil {
			return nil, err
		}
		if h.entry != nil {
			holders = append(holders, h)
		}
	}
	return holders, nil
}

// quotaAfterRestore returns an entry with the quota that dir is to have after a restore of top, or nil if that brings no such directory.
func (tx transaction) quotaAfterRestore(source *ExternalSubtree, top, dir string, last *catalog.LastQuota) (*namespace.Entry, error) {
	brought, err := source.decode()
	if err != nil {
		return nil, err
	}
	restored, err := tx.directoryIn(brought, path.Join("/", strings.TrimPrefix(dir, top)))
	if err != nil || restored == nil {
		return nil, err
	}
	changed := last.GetVersion() > source.GetVersion()
	if changed {
		restored.Extra = &namespace.Extra{QuotaBytes: last.GetBytes(), QuotaEntries: last.GetEntries()}
	}
	if dir != top && !restored.IsOverQuota() {
		return restored, nil
	}
	present, err := tx.presentDirectory(dir) // One that is over its quota may not grow.
	if err != nil || quotaOf(present) != nil {
		return present, err
	}
	if present == nil && !changed { // It comes back as it was.
		return restored, nil
	}
	holder := cmp.Or(present, new(namespace.Entry))
	holder.Extra = restored.Extra
	return holder, nil
}

// keepQuotas gives the directories that a copy has brought the quotas that they are to keep.
func (tx transaction) keepQuotas(holders []quotaHolder) error {
	for _, h := range holders {
		effect, changed, err := tx.tree.KeepQuota(h.path, h.entry)
		if err != nil {
			return err
		}
		if !changed {
			continue
		}
		if err := tx.record(effect); err != nil {
			return err
		}
	}
	return nil
}
