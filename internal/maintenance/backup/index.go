package backup

// A backup's index is a table of package counts. Its notes list the backup's objects. Its counts say which blocks and
// chunks the backup's own roots reach; they owe nothing to the collector's, so a miscount there cannot spread here.
//
// The table is copy-on-write, so a backup stores only the nodes in which it differs from the one before. Since many
// backups then rest on one pack of it, each pack has two copies.

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

const (
	indexPrefix = "backup-index/"
	spareSuffix = "-spare"
	asideSuffix = " aside"
)

// notesAtOnce is how many rows of an index are read or changed at a time.
var notesAtOnce = 4096

// indexHead is what an indexed backup has as its only list. A release that expects objects there cannot decode it,
// and so prunes nothing.
type indexHead struct {
	Table []byte `json:"table"` // This is a catalog.Counts.
	// Counted says that the counts are whole, so that the next backup can start from them.
	Counted  bool          `json:"counted,omitempty"`
	Chunks   uint64        `json:"chunks"`
	Imported fsck.Imported `json:"imported,omitzero"` // This is the sum over the counted nodes.
	// Flawed has the packs of which some copy is not under its own key. The next backup tries them again.
	Flawed []string          `json:"flawed,omitempty"`
	Scrub  map[string]cursor `json:"scrub,omitempty"`
	// Unsound has the objects that are bad in the place and in the tree. The next backup reads them again.
	Unsound []string `json:"unsound,omitempty"`
}

// index is the objects of one backup.
type index struct {
	*counts.Table
	head indexHead
}

func (it item) note() counts.Note {
	value := strconv.FormatUint(it.Size, 10)
	if it.Aside {
		value += asideSuffix
	}
	return counts.Note{Key: it.Key, Value: value}
}

// itemOf is the inverse of item.note. The note has been checked by its node's hash.
func itemOf(n counts.Note) item {
	digits, aside := strings.CutSuffix(n.Value, asideSuffix)
	size, _ := strconv.ParseUint(digits, 10, 64)
	return item{Key: n.Key, Size: size, Aside: aside}
}

// each calls use with every object whose key has a prefix.
func (x *index) each(prefix string, use func(item)) error {
	for from := ""; ; {
		notes, err := x.Notes(prefix, from, notesAtOnce)
		if err != nil || len(notes) == 0 {
			return err
		}
		for _, n := range notes {
			use(itemOf(n))
		}
		from = notes[len(notes)-1].Key + "\x00"
	}
}

// usesPack reports whether the index may have a node in the object with this key.
func (x *index) usesPack(key string) bool {
	id, ok := block.ParsePackID(strings.TrimSuffix(strings.TrimPrefix(key, indexPrefix), spareSuffix))
	return !ok || x.Row.GetSince() <= id.Number && id.Number <= x.Row.GetWritten()
}

func indexKeys(id block.PackID) []string {
	key := indexPrefix + id.String()
	return []string{key, key + spareSuffix}
}

// indexSource yields the nodes of all indexes in one place.
type indexSource struct {
	*nodeCache
	store objstore.Store
	heads map[string]indexHead
}

func newIndexSource(ctx context.Context, store objstore.Store) *indexSource {
	s := &indexSource{newNodeCache(ctx), store, map[string]indexHead{}}
	s.home = func(id block.PackID) (objstore.Store, string) { return store, indexKeys(id)[0] }
	s.careful = s.read
	return s
}

// open returns the index of a backup that has one.
func (s *indexSource) open(m *Manifest) (*index, error) {
	head, known := s.heads[m.ID]
	if !known {
		if err := getJSON(s.ctx, s.store, m.listKey(0), &head); err != nil {
			return nil, err
		}
		s.heads[m.ID] = head
	}
	return s.at(head)
}

func (s *indexSource) at(head indexHead) (*index, error) {
	row := new(catalog.Counts)
	if err := proto.Unmarshal(head.Table, row); err != nil {
		return nil, err
	}
	table, err := counts.Open(s, row)
	return &index{table, head}, err
}

// read takes a node from either copy. It fails with counts.ErrLost, since a walk would take CORRUPT for damage to the
// tree.
func (s *indexSource) read(ref *block.Ref, decode block.Decoder) (any, error) {
	var data string
	_, err := stored.Reader{Store: patient(s.store)}.Read(s.ctx, stored.Object{
		Keys: indexKeys(ref.Pack), Range: objstore.Range{Offset: int64(ref.Offset), Length: int64(ref.Length)},
		Check: func(stored []byte) (err error) {
			data, err = ref.Open(stored, ref.Offset)
			return err
		},
	})
	if errors.Is(err, api.Code_CORRUPT) {
		return nil, fmt.Errorf("%w: both copies of %s are lost or damaged", counts.ErrLost, indexKeys(ref.Pack)[0])
	}
	if err != nil {
		return nil, err
	}
	return ref.Parse(data, decode)
}

// asDamage makes the loss of an index CORRUPT.
func asDamage(err error) error {
	if errors.Is(err, counts.ErrLost) {
		return api.Errorf(api.Code_CORRUPT, "", "the index of a backup is damaged: %v", err)
	}
	return err
}
