package catalog

// These rows lead a writer to its file after that has left the tree. See docs/design/saves.md#homes.
// A row keeps nothing alive. It lasts as long as an item of the trash that was made with it would.

import (
	"crypto/sha256"
	"encoding/hex"
	"path"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/internal/core/namespace"
)

// HomeKey is the key in Homes of the content that a file has had since a birth.
func HomeKey(id namespace.ID, born uint64) string { return hex.EncodeToString(id[:]) + Ascending(born) }

// RestoreKey is the key in Restores of the item that went to the trash in a version, from a path.
func RestoreKey(version uint64, path string) string {
	sum := sha256.Sum256([]byte(path))
	return Ascending(version) + hex.EncodeToString(sum[:12])
}

// RestoreOf returns the row of the item with which a file of some birth went to the trash in a version, or nil if that
// has not been restored. Rest is the file's path within the item, and is empty if the item is the file.
func (b Catalog) RestoreOf(version uint64, file string, born uint64) (_ *Restore, rest string, _ error) {
	first, err := Restores.First(b, Ascending(version))
	if err != nil || first.Value == nil || Number(first.Key) != version {
		return nil, "", err
	}
	for at := file; ; at = path.Dir(at) {
		row, err := Restores.Get(b, RestoreKey(version, at))
		switch {
		case err != nil:
			return nil, "", err
		case at == file && row.Value.GetBorn() == born:
			return row.Value, "", nil
		case len(at) == 1:
			return row.Value, file, nil
		case at != file && row.Value != nil:
			return row.Value, file[len(at):], nil
		}
	}
}

// SetHome returns the changes that set a row of Homes, and remove some from before a version.
func (b Catalog) SetHome(key string, home *Home, floor uint64) ([]Change, error) {
	expired, err := expiredRows(b, Homes, key, floor) // Ids are random, so each row has its turn.
	return append(expired, Homes.Set(key, home)), err
}

// SetRestore is SetHome for Restores.
func (b Catalog) SetRestore(key string, restore *Restore, floor uint64) ([]Change, error) {
	expired, err := expiredRows(b, Restores, "", floor)
	return append(expired, Restores.Set(key, restore)), err
}

// expiredRows looks at a few rows from a key on. Whoever adds a row does that, so a table is never mostly expired ones.
func expiredRows[M dated](b Catalog, t Table[M], from string, floor uint64) (deletes []Change, _ error) {
	left := 4
	for row, err := range t.Scan(b, from) {
		if err != nil {
			return nil, err
		}
		if row.Value.GetVersion() < floor {
			deletes = append(deletes, t.Delete(row.Key))
		}
		left--
		if left == 0 {
			break
		}
	}
	return deletes, nil
}

// dated is a row that says which version has written it.
type dated interface {
	proto.Message
	GetVersion() uint64
}
