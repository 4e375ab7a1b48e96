package commit

// A quota is part of its directory's entry, where each write checks it for nothing. But a restore links a whole
// subtree without a look inside, and would bring back old quotas with it. So the catalog lists the paths at which
// a quota has been set or cleared, and a copy that replaces a directory looks at just those beneath it.
// The list follows moves, as locks do.

import (
	"path"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// quotaHolder is a directory as it was before a copy replaced one above it.
type quotaHolder struct {
	path  string
	entry namespace.Entry
}

// quotaKey returns a directory's key, with which those of all beneath it start.
func quotaKey(dir string) string { return strings.TrimSuffix(dir, "/") + "/" }

// quotaKeysWithin returns the listed keys of a directory, and of those beneath it.
func quotaKeysWithin(b catalog.Catalog, dir string) (keys []string, _ error) {
	prefix := quotaKey(dir)
	for row, err := range catalog.QuotaPaths.Scan(b, prefix) {
		if err != nil || !strings.HasPrefix(row.Key, prefix) {
			return keys, err
		}
		keys = append(keys, row.Key)
	}
	return keys, nil
}

// moveQuotaKeys follows a move.
func (tx transaction) moveQuotaKeys(from, to string) error {
	keys, err := quotaKeysWithin(tx.draft.Catalog(), from)
	if err != nil {
		return err
	}
	var changes []catalog.Change
	for _, key := range keys {
		changes = append(changes, catalog.QuotaPaths.Delete(key), catalog.QuotaPaths.Set(to+key[len(from):], new(catalog.Hold)))
	}
	return tx.draft.Set(changes...)
}

func (tx transaction) noteQuota(op *api.Update) error {
	if op.GetQuota() == nil {
		return nil
	}
	return tx.draft.Set(catalog.QuotaPaths.Set(quotaKey(op.GetPath()), new(catalog.Hold)))
}

// quotasReplacedBy returns the listed directories within the one that a copy is about to replace.
func (tx transaction) quotasReplacedBy(op *api.Copy) (holders []quotaHolder, _ error) {
	if !op.GetReplace() {
		return nil, nil
	}
	keys, err := quotaKeysWithin(tx.draft.Catalog(), op.GetTo())
	if err != nil {
		return nil, err
	}
	reader, root := tx.tree.View()
	for _, key := range keys {
		dir := path.Clean(key)
		found, err := reader.Lookup(root, dir)
		switch {
		case namespace.Absent(err) || block.Unreadable(err): // A damaged directory can be restored too.
		case err != nil:
			return nil, err
		case found.IsDir():
			holders = append(holders, quotaHolder{dir, *found.Entry})
		}
	}
	return holders, nil
}

// keepQuotas gives the directories that a copy has brought the quotas of those that it has replaced.
func (tx transaction) keepQuotas(holders []quotaHolder) error {
	for _, h := range holders {
		effect, changed, err := tx.tree.KeepQuota(h.path, &h.entry)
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
