package console

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// A directory's entry has its totals, so a treemap of two levels costs a few listings, whatever lies
// beneath. What is not drawn of a wide directory is one tile, whose size is known by subtraction.
const (
	outerTiles, innerTiles = 60, 100
	outerScan, innerScan   = timeout / 2, glance // A directory that takes longer to list is compared only in part.
	scansAtOnce            = 8
	colours                = 8 // as in the style sheet
	headingHeight          = 26
)

var canvas = box{W: 1100, H: 620}

type tile struct {
	box
	Name, Amount string
	Path         string // empty for the rest of a directory
	Dir          bool
	Colour       int
	Inner        []tile
	weight       uint64
}

type spacePage struct {
	client.Info
	By     string
	Canvas box
	Tiles  []tile
}

// mapper weighs the entries of one version.
type mapper struct {
	view    client.View
	byFiles bool
}

func space(v *visit) error {
	info, err := v.stat(v.view())
	if err != nil {
		return err
	}
	if !info.IsDir() { // A token's own path may be a file.
		return browse(v)
	}
	page := spacePage{Info: info, By: v.query.Get("by"), Canvas: canvas}
	m := mapper{view: v.client.At(info.Version), byFiles: page.By == "files"}
	if page.Tiles, err = m.divide(v.ctx, m.tile(v.path(), info.Entry), canvas, time.Now().Add(outerScan), outerTiles); err != nil {
		return err
	}
	until := time.Now().Add(innerScan)
	group, ctx := errgroup.WithContext(v.ctx)
	group.SetLimit(scansAtOnce)
	for i := range page.Tiles {
		t := &page.Tiles[i]
		if t.Colour = i % colours; t.Dir && t.W > 3*headingHeight && t.H > 3*headingHeight {
			group.Go(func() (err error) {
				t.Inner, err = m.divide(ctx, *t, box{t.X + 5, t.Y + headingHeight, t.W - 10, t.H - headingHeight - 5}, until, innerTiles)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return v.render("space", page)
}

func (m mapper) tile(path string, e *client.Entry) tile {
	t := tile{Name: show(e.GetName()), Path: path, Dir: e.GetKind() == api.Kind_DIRECTORY, weight: e.GetSize()}
	if m.byFiles {
		if t.weight = 1; t.Dir {
			t.weight = e.GetFiles()
		}
	}
	return t
}

// divide shares a box out among the heaviest of a directory's entries, and the rest.
func (m mapper) divide(ctx context.Context, dir tile, within box, until time.Time, most int) ([]tile, error) {
	var tiles []tile
	var scanned uint64
	rest, unseen := tile{Name: "the rest", weight: dir.weight}, dir.weight
	for page, err := range m.view.Pages(ctx, dir.Path, client.ListOptions{}) {
		if err != nil {
			return nil, err
		}
		scanned += uint64(len(page.GetEntries()))
		for _, e := range page.GetEntries() {
			if t := m.tile(api.Join(dir.Path, e.GetName()), e); t.weight > 0 {
				tiles = append(tiles, t)
				unseen -= min(t.weight, unseen)
			}
		}
		slices.SortStableFunc(tiles, func(a, b tile) int { return cmp.Compare(b.weight, a.weight) })
		tiles = slices.Delete(tiles, min(len(tiles), most), len(tiles))
		if unseen == 0 || len(tiles) == most && unseen <= tiles[most-1].weight {
			break
		}
		if time.Now().After(until) {
			rest.Name = "the rest (only the first " + count(scanned) + " entries were compared)"
			break
		}
	}
	for _, t := range tiles {
		rest.weight -= min(t.weight, rest.weight)
	}
	if rest.weight > 0 {
		tiles = append(tiles, rest)
	}
	m.place(tiles, within)
	return tiles, nil
}

func (m mapper) place(tiles []tile, within box) {
	weights := make([]float64, len(tiles))
	for i, t := range tiles {
		weights[i] = float64(t.weight)
	}
	for i, b := range squarify(weights, within) {
		t := &tiles[i]
		if t.box, t.Amount = b.rounded(), humanize.IBytes(t.weight); m.byFiles {
			t.Amount = counted(t.weight, "file", "files")
		}
	}
}

// Link leads into a directory's own map, and from anything else to the files.
func (t tile) Link(parent, at, by string) string {
	if t.Dir {
		return link("space", "path", t.Path, "at", at, "by", by)
	}
	return link("browse", "path", cmp.Or(t.Path, parent), "at", at)
}
