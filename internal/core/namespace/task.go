package namespace

import "github.com/coppicefs/coppice/api"

// Task is Do for a Task. A task is a named writer of a directory, which comes to rest when it publishes.
func (e *Editor) Task(op *api.Task) (Effect, error) {
	at, err := e.walkToEntry(op.GetPath(), 0)
	if err != nil {
		return Effect{}, err
	}
	if !at.entry.IsDir() {
		return Effect{}, refuse(api.Code_NOT_DIRECTORY, at.path)
	}
	step := op.GetStep()
	next := Writer{Name: op.GetName(), Opened: e.openedAt(at), Lease: WriteLeaseOf(op.GetLease())}
	if at.path == "/" {
		next.Opened = at.entry.Opened(RootID)
	}
	last, known := at.entry.FindWriter(next.Name, next.Opened)
	switch {
	case at.entry.hasPublished(next.Name) && step != api.Task_FORGET:
		return Effect{}, api.Errorf(api.Code_EXISTS, at.path, "the task has published already")
	case step == api.Task_PUBLISH && !known && at.entry.forgottenUpTo(next.Opened) > next.Lease.Number:
		return Effect{}, errForgotten(at.path)
	case step == api.Task_ABANDON && !known && op.GetSince() != 0 && at.entry.forgottenUpTo(next.Opened) > op.GetSince():
		return Effect{}, errForgotten(at.path)
	case step == api.Task_PUBLISH && !known:
		return Effect{}, api.Errorf(api.Code_CONFLICT, at.path, "the task has been abandoned")
	case step == api.Task_ABANDON && known && op.GetLease() != nil && last.Lease != next.Lease:
		return Effect{}, api.Errorf(api.Code_CONFLICT, at.path, "the task has begun again")
	}

	like := at.entry.metadata()
	e.work += len(like.writerSet())
	like.RemoveWriters(func(w Writer) bool { return w.Name == next.Name }) // A copy has the tasks of its source.
	if step == api.Task_BEGIN || step == api.Task_PUBLISH {
		if step == api.Task_PUBLISH {
			next.rest(e.version)
		}
		if !like.makeRoom(next.Opened, e.version) {
			return Effect{}, api.Errorf(api.Code_OVER_QUOTA, at.path, "it cannot have over %d tasks", api.MaxWriters)
		}
		like.SetWriter(next)
	}
	return e.updateWriters(at, like), nil
}

// hasPublished reports whether a task has published in this directory, or in one of which it is a later copy.
func (e *Entry) hasPublished(task uint64) bool {
	for w := range e.Named() {
		if w.Name == task && w.Resting {
			return true
		}
	}
	return false
}
