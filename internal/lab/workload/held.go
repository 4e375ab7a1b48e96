package workload

import (
	"context"
	"fmt"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// held is a version that is named before the work starts, and read back when
// analysts have deleted all of its runs and collection has had its chance.
type held struct {
	name  string
	paths map[*run]string
}

func hold(ctx context.Context, s session, root string, runs []*run) (*held, error) {
	h := &held{name: strings.TrimPrefix(root, "/") + "-start", paths: map[*run]string{}}
	for _, r := range runs {
		h.paths[r] = r.place.Load().path
	}
	_, err := s.load(ctx, []*api.Op{nameVersion(h.name)})
	return h, err
}

// readBack lists every run, compares every byte that the tree stored for it, and releases the name.
func (h *held) readBack(ctx context.Context, s session) (int, error) {
	var files []sample
	keep := func(f sample) {
		if f.body.kind != referred {
			files = append(files, f)
		}
	}
	for r, path := range h.paths {
		if _, a := s.listRun(ctx, r, path, h.name, never, keep); a.failed() {
			return 0, fmt.Errorf("audit: %w", a.err)
		}
	}
	if err := s.readAll(ctx, files, h.name); err != nil {
		return 0, err
	}
	s.expect(s.write(ctx, h.name, releaseVersion(h.name)), api.Code_OK)
	return len(files), nil
}

func nameVersion(name string) *api.Op {
	return &api.Op{Op: &api.Op_NameVersion{NameVersion: &api.NameVersion{Name: name}}}
}

func releaseVersion(name string) *api.Op {
	return &api.Op{Op: &api.Op_ReleaseVersion{ReleaseVersion: &api.ReleaseVersion{Name: name}}}
}
