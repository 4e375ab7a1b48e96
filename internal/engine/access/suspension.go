package access

// A tree that is restored from a backup cannot know which tokens were revoked afterwards, and a stolen token is a
// likely reason for a restore. So all its tokens are suspended, the first too, until the holder of the servers' keys
// or an admin confirms them by name. One row does that, whatever the age of the backup and the number of tokens.

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// SuspendAll returns the row with which the commit of a version suspends every token that there is.
func SuspendAll(version uint64) catalog.Change {
	return catalog.Settings.Set(catalog.TokensSuspendedKey, &catalog.Setting{Value: version})
}

// Confirmation returns the rows that end the suspension of a token. There are none if it is not suspended.
func Confirmation(b catalog.Catalog, name string) ([]catalog.Change, error) {
	suspension, err := catalog.Settings.Get(b, catalog.TokensSuspendedKey)
	if err != nil || suspension.Value == nil {
		return nil, err
	}
	confirmed, err := catalog.Confirmed.Get(b, name)
	if err != nil || confirmed.Value.GetValue() == suspension.Value.GetValue() {
		return nil, err
	}
	return []catalog.Change{catalog.Confirmed.Set(name, suspension.Value)}, nil
}

func checkSuspended(b catalog.Catalog, name string) error {
	missing, err := Confirmation(b, name)
	if len(missing) > 0 {
		return api.Errorf(api.Code_DENIED, "", "token %s is suspended, since the tree was taken back to an earlier "+
			"state: an operator can end that with 'coppice token confirm --keys DIR %[1]s'", name)
	}
	return err
}
