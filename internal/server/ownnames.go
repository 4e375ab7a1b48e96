package server

// This file prepares the operations of a write that give names to earlier versions, or that read by its own names.

import (
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
)

// ownNames are the names that a write has given so far. One that it has released is nil.
type ownNames map[string]*api.NameVersion

func (names ownNames) note(op *api.Op) {
	if name := op.GetNameVersion(); name != nil {
		names[name.GetName()] = name
	}
	if release := op.GetReleaseVersion(); release != nil {
		names[release.GetName()] = nil
	}
}

// follow returns the version that at stands for, once the write has come so far.
func (names ownNames) follow(at *api.At) (*api.At, error) {
	given, isOwn := names[at.GetName()]
	switch {
	case !isOwn:
		return at, nil
	case given == nil:
		return nil, api.Errorf(api.Code_NOT_FOUND, at.GetName(), "the transaction has released this name")
	case given.GetVersion() == 0:
		return nil, api.Errorf(api.Code_INVALID, at.GetName(), "it names the version that this transaction makes, which cannot be read yet")
	}
	return &api.At{Which: &api.At_Number{Number: given.GetVersion()}}, nil
}

// prepareName has the name of a directory refused if its earlier version lacks that, since the committer does not look there.
func (t *core) prepareName(ctx context.Context, req *commit.Request, index int, op *api.NameVersion) *api.Error {
	refusal := api.AsError(t.checkDirectoryAt(ctx, op.GetVersion(), op.GetPath()))
	if refusal.GetCode().Transient() {
		return api.Errorf(api.Code_UNAVAILABLE, "", "%s", refusal.GetDetail())
	}
	if refusal != nil {
		req.Externals = append(req.Externals, &commit.ExternalSubtree{Op: uint32(index), Refusal: refusal})
	}
	return nil
}

func (t *core) checkDirectoryAt(ctx context.Context, version uint64, dir string) error {
	v, err := t.replica.ResolveFor(ctx, &api.At{Which: &api.At_Number{Number: version}}, dir)
	if err != nil {
		return err
	}
	found, err := t.reader(ctx).Lookup(v.Root, dir)
	if err == nil && !found.IsDir() {
		return api.Errorf(api.Code_NOT_DIRECTORY, dir, "only a directory can be named")
	}
	return t.replica.Explain(ctx, version, err)
}
