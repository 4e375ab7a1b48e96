package commit

// A quota is part of its directory's entry, where each write checks it for nothing. But a restore links a whole
// subtree without a look inside, and would bring back old quotas with it. So the catalog lists the paths at which
// a quota has been set or cleared, and a copy that replaces a directory looks at just those beneath it.

import (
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

func (tx transaction) noteQuota(op *api.Update) error {
	if op.GetQuota() == nil {
		return nil
	}
	return tx.draft.Set(catalog.QuotaPaths.Set(op.GetPath(), new(catalog.Hold)))
}

// quotasReplacedBy returns the listed directories beneath the one that a copy is about to replace.
func (tx transaction) quotasReplacedBy(op *api.Copy) (holders []quotaHolder, _ error) {
	if !op.GetReplace() {
		return nil, nil
	}
	beneath := strings.TrimSuffix(op.GetTo(), "/") + "/"
	reader, root := tx.tree.View()
	for row, err := range catalog.QuotaPaths.Scan(tx.draft.Catalog(), beneath) {
		if err != nil || !strings.HasPrefix(row.Key, beneath) {
			return holders, err
		}
		found, err := reader.Lookup(root, row.Key)
		switch {
		case namespace.Absent(err) || block.Unreadable(err): // A damaged directory can be restored too.
		case err != nil:
			return nil, err
		case found.IsDir():
			holders = append(holders, quotaHolder{row.Key, *found.Entry})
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
