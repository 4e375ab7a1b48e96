package s3api

import (
	"context"
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// maxTries bounds how often a change starts again because the tree changed under it.
const maxTries = 32

// sight is a place, and each step to it, as of one version.
type sight struct {
	place
	seen  uint64
	trail []client.Info // one for each of steps()
	notes label         // These say what a write knows of the directories: see parents.go.
}

// look fails if there is no bucket, or the caller may not read the place.
func (c *call) look(ctx context.Context, p place) (sight, error) {
	return c.lookIn(ctx, c.client.ParseView(p.version).Shallow(), p)
}

func (c *call) lookIn(ctx context.Context, view client.View, p place) (sight, error) {
	trail, err := view.StatAll(ctx, p.steps())
	if p.version != "" && (errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrExpired)) {
		err = errNoSuchVersion
	}
	if err != nil {
		return sight{}, err
	}
	for i, step := range trail {
		switch {
		case i == 0 && (client.Absent(step.Err) || step.Err == nil && !step.IsDir()):
			return sight{}, errNoSuchBucket
		case p.version != "" && errors.Is(step.Err, client.ErrExpired):
			return sight{}, errOutsideName
		case step.Err != nil && !client.Absent(step.Err):
			return sight{}, step.Err
		}
	}
	return sight{place: p, seen: trail[0].Version, trail: trail}, nil
}

// find returns the object at an address, which must exist.
func (c *call) find(ctx context.Context, a address) (sight, object, error) {
	p, err := a.place()
	if err != nil {
		return sight{}, object{}, err
	}
	s, err := c.look(ctx, p)
	if err != nil {
		return sight{}, object{}, err
	}
	o, ok := s.object()
	if !ok {
		return sight{}, object{}, errNoSuchKey
	}
	return s, o, nil
}

// findWhole is find for a reader, who is not given an unfinished file.
func (c *call) findWhole(ctx context.Context, a address) (sight, object, error) {
	s, o, err := c.find(ctx, a)
	if err == nil && o.Unfinished && c.client.ParseView(s.version).AwaitFinish(ctx, s.path) {
		s, o, err = c.find(ctx, a)
	}
	if err == nil && o.Unfinished {
		return sight{}, object{}, client.UnfinishedError(s.path)
	}
	return s, o, err
}

// last has no Entry if the path leads nowhere.
func (s sight) last() client.Info { return s.trail[len(s.trail)-1] }

// attached returns the last version that put one of the steps where it is.
func (s sight) attached() (version uint64) {
	for _, step := range s.trail {
		version = max(version, step.GetAttached())
	}
	return version
}

func (s sight) object() (object, bool) {
	o, ok := objectOf(s.last(), s.path, s.attached())
	return o, ok && o.IsDir() == s.folder
}

// change looks at a place, lets plan fill a transaction, and commits it. The
// plan adds guards for what it relies on: if one fails, all begins again.
func (c *call) change(ctx context.Context, p place, plan func(sight, *client.Tx) error) (version uint64, err error) {
	for range maxTries {
		s, err := c.look(ctx, p)
		if err != nil {
			return 0, err
		}
		tx := c.client.Begin()
		if err := plan(s, tx); err != nil || tx.Len() == 0 {
			return s.seen, err
		}
		if version, err = tx.Commit(ctx); !overtaken(err) {
			return version, err
		}
	}
	return 0, api.Errorf(client.ErrConflict, p.path, "it changed %d times during the request", maxTries)
}

// overtaken reports whether a refusal means that the tree is not as it was seen.
func overtaken(err error) bool {
	switch api.CodeOf(err) {
	case client.ErrConflict, client.ErrNotFound, client.ErrExists, client.ErrNotDirectory, client.ErrIsDirectory, client.ErrNotEmpty:
		return true
	default:
		return false
	}
}
