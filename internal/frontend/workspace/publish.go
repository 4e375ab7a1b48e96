//go:build linux

package workspace

// There are three ways to publish, of which the first that fits is taken:
//
//	direct   One write has all the changes, with the bytes of small files.
//	staged   The new entries are made in a hidden directory, and one write moves them into place.
//	swapped  Even the moves are too many. They are made in a draft of the directory, and one write puts that in place.

import (
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// maxAttempts bounds how often a task starts again because the tree has changed between its look and its write.
const maxAttempts = 20

// overtakenError is a refusal that a new look at the tree will either explain or get round.
type overtakenError struct{ error }

func overtaken(err error) error {
	switch api.CodeOf(err) {
	case api.Code_CONFLICT, api.Code_EXISTS, api.Code_NOT_FOUND, api.Code_NOT_DIRECTORY, api.Code_IS_DIRECTORY,
		api.Code_NOT_EMPTY, api.Code_STALE, api.Code_EXPIRED:
		return overtakenError{err}
	}
	return err
}

// publication is what lasts from one attempt to the next.
type publication struct {
	*task
	top      *node
	uploaded bool
	stagedAt uint64 // The stage is complete in this version, unless it is 0.
}

// publish commits the task's changes, and returns their version.
func (t *task) publish(ctx context.Context) (uint64, error) {
	if err := t.savePlace(); err != nil {
		return 0, err
	}
	if t.forced {
		return t.publishByForce(ctx)
	}
	top, err := t.scan(ctx)
	if err != nil {
		return 0, err
	}
	t.dropUnchanged(ctx, top)
	return t.publishNodes(ctx, top)
}

// publishByForce starts again if another client changes something after the task's changes were restated.
func (t *task) publishByForce(ctx context.Context) (uint64, error) {
	for attempt := 1; ; attempt++ {
		if err := t.begin(ctx); err != nil { // The directory may be a copy of one in which the task has published.
			return 0, err
		}
		top, err := t.scan(ctx)
		if err != nil {
			return 0, err
		}
		if !t.expired {
			t.dropUnchanged(ctx, top)
		}
		if err := t.restate(ctx, top); err != nil {
			return 0, err
		}
		version, err := t.publishNodes(ctx, top)
		if _, again := errors.AsType[changedError](err); !again || attempt == maxAttempts {
			return version, err
		}
		if err := t.abandon(ctx); err != nil {
			return 0, err
		}
	}
}

func (t *task) publishNodes(ctx context.Context, top *node) (uint64, error) {
	p := &publication{task: t, top: top}
	for attempt := 1; ; attempt++ {
		version, err := p.attempt(ctx)
		refusal, again := errors.AsType[overtakenError](err)
		if !again {
			return version, err
		}
		if attempt == maxAttempts || !retry.Sleep(ctx, time.Duration(attempt-1)*20*time.Millisecond) {
			return 0, api.Errorf(api.Code_CONFLICT, "", "the directory keeps changing: %v", refusal.error)
		}
		t.leave()                                       // The collector may have taken the task for dead.
		if errors.Is(refusal.error, api.Code_EXPIRED) { // The write lease has not outlasted a time without servers.
			t.uploads.close()
			t.uploads, p.uploaded = newUploader(t.Client), false
		}
	}
}

func (p *publication) attempt(ctx context.Context) (uint64, error) {
	if err := p.checkStage(ctx); err != nil {
		return 0, err
	}
	if err := p.begin(ctx); err != nil {
		return 0, err
	}
	if !p.uploaded {
		if err := p.uploads.uploadAll(ctx, p.work, p.top); err != nil {
			return 0, overtaken(err)
		}
		p.uploaded = true
	}
	r, err := p.compare(ctx, p.top)
	if err != nil {
		return 0, err
	}
	changes, err := r.script(r.now, false)
	if err != nil {
		return 0, err
	}
	var write batch
	if p.stagedAt != 0 {
		write.add(guard(r.now, p.stagePath(), p.stagedAt, true))
	}
	write.add(changes.ops...)
	write.add(p.step(r.now, "/", api.Task_PUBLISH))
	switch {
	case write.within(p.maxOps, 1):
		return p.commit(ctx, write.ops...)
	case p.stagedAt != 0:
		return p.swap(ctx, r)
	}
	p.stagedAt, err = p.stage(ctx, p.top)
	if err != nil {
		return 0, overtaken(err)
	}
	return p.attempt(ctx)
}

// checkStage brings stagedAt up to date, since a guard fails if the directory has moved after its version.
// It throws away a stage that is incomplete, or has been changed.
func (p *publication) checkStage(ctx context.Context) error {
	if p.top.staged == "" {
		return nil
	}
	ref, stage, err := findDirectory(ctx, p.conn, p.root(), p.stagePath())
	if err != nil && !client.Absent(err) {
		return err
	}
	if err == nil && stage.GetChanged() <= p.stagedAt {
		p.stagedAt = ref.GetVersion()
		return nil
	}
	p.stagedAt = 0
	for n := range p.top.all {
		n.staged = ""
	}
	return p.abandon(ctx)
}

func (p *publication) commit(ctx context.Context, ops ...*api.Op) (uint64, error) {
	if p.beforeCommit != nil {
		p.beforeCommit()
	}
	if err := p.checkDisk(); err != nil {
		return 0, err
	}
	if err := errors.Join(p.savePlace(), p.noteSent()); err != nil {
		return 0, err
	}
	outcome, err := p.conn.Apply(ctx, ops...)
	if err != nil {
		if !errors.Is(err, api.Code_UNKNOWN) {
			p.noteUnsent()
		}
		return 0, overtaken(err)
	}
	return outcome.GetVersion(), nil
}
