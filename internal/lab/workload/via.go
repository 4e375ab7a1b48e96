package workload

import (
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/api"
)

// Via is the way by which workers reach the tree. Probes and the audit use the SDK, and so do analysts, but see mounts.go.
//
// The answers of a mount or of S3 carry no version, so rule 1 of the package's comment gives each a lower
// bound instead, and rule 2 goes by the clock: a listing must show every write that was acknowledged before it was asked for.
type Via string

// The ways to reach the tree.
const (
	ViaSDK   Via = "sdk"
	ViaMount Via = "mount"
	ViaGhost Via = "ghost" // To a workload, it is a mount like any other.
	ViaS3    Via = "s3"
)

// Frontend is what a worker needs of a mount or an S3 endpoint. Its errors carry the SDK's codes.
type Frontend interface {
	// Mkdir makes one directory. Through S3 it makes those above it too.
	Mkdir(ctx context.Context, path string) error
	Create(ctx context.Context, path string, body []byte) error
	Rename(ctx context.Context, from, to string) error
	// Stat returns an entry with only its kind and size.
	Stat(ctx context.Context, path string) (*api.Entry, error)
	Read(ctx context.Context, path string) ([]byte, error)
}

// ErrRemovedOpen is joined to the NOT_FOUND of a Create that made its file, and found it removed at the close.
var ErrRemovedOpen = errors.New("the file was removed while it was open")

// unversioned marks an event that holds the time of its acknowledgement, and no version.
const unversioned event = 1 << 63

var processStart = time.Now()

// moment is the event of an unversioned write that is acknowledged now.
func moment() event { return unversioned | event(time.Since(processStart)) }

func (e event) isUnversioned() bool { return e != inDoubt && e&unversioned != 0 }

// unversionedAnswer is how a request to a Frontend ended that can only have been answered at the version floor or later.
func unversionedAnswer(path string, floor uint64, err error) answer {
	return answer{path: path, version: floor, code: api.CodeOf(err), err: err, acknowledged: moment()}
}

// writeToFrontend makes a write, which can only take effect in a version that nobody has seen.
func (s session) writeToFrontend(path string, write func() error) answer {
	floor := s.newest.Load() + 1
	return unversionedAnswer(path, floor, write())
}

// makeDirectory is one step towards a task's directory, for a worker that has a Frontend. On a mount that is one
// level, as each is a system call, and only a founder makes the run's own.
func (w *pipeline) makeDirectory(ctx context.Context) answer {
	t, p := w.task, w.task.run.place.Load()
	dir := t.dir
	if w.lab.config.Via == ViaMount {
		dir = t.run.firstMissing(t.dir, w.founder)
	}
	maker := w.maker()
	mkdir := func() answer {
		return w.writeToFrontend(p.path+dir, func() error { return maker.Mkdir(ctx, p.path+dir) })
	}
	var a answer
	if dir == t.dir {
		a = w.change(p, &t.made, mkdir)
	} else {
		a = w.makeAncestor(p, dir, mkdir)
	}
	made := a.ok() || a.code == api.Code_EXISTS
	if w.founder {
		founded := a.event()
		if made {
			founded = a.acknowledged
		}
		t.run.found(founded)
		w.founder = false
	}
	if !made {
		w.leaveTask()
	}
	return a
}

// makeAncestor makes a directory above a task, which another worker may have made already.
func (w *pipeline) makeAncestor(p *place, dir string, mkdir func() answer) answer {
	r := w.task.run
	r.ancestors.LoadOrStore(dir, false)
	a := mkdir()
	if a.code != api.Code_EXISTS {
		w.checkWrite(p, a)
	}
	if a.ok() {
		w.changed(r, a)
	}
	if a.ok() || a.code == api.Code_EXISTS {
		r.ancestors.Store(dir, true)
	}
	return a
}

// firstMissing returns the highest directory on the way to dir that is not known to exist. The run's own is "".
func (r *run) firstMissing(dir string, founder bool) string {
	if founder {
		return ""
	}
	for end := 1; end < len(dir); end++ {
		if dir[end] != '/' {
			continue
		}
		if made, _ := r.ancestors.Load(dir[:end]); made != true {
			return dir[:end]
		}
	}
	return dir
}
