//go:build linux

package mount

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

func (r *rig) replaceWithAPart(path string) {
	r.Helper()
	dead := r.other.NewMark()
	r.committed(r.other.Begin().Put(path, []byte("half"), client.PutOptions{Replace: true, Force: true}).Mark(dead, path, false).Commit(r.Context()))
	dead.Abandon(r.Context())
}

// mountTooDeep mounts a directory whose files can have no claims, so that their marks are as lost ones.
func (r *rig) mountTooDeep() (m mounted, dir string) {
	r.Helper()
	dir = strings.Repeat("/d", api.MaxClaimDepth)
	r.committed(r.other.Mkdir(r.Context(), dir, client.MkdirOptions{Parents: true}))
	return r.mount(Config{Root: dir}), dir
}

// createInDoubt leaves a new file as a timer's commit does if that is applied, and its answer comes too late.
// The mount does not look for that commit, which is as if it had left the history.
func (r *rig) createInDoubt(m mounted, dir, name string) *os.File {
	r.Helper()
	file := r.open(m.at(name), os.O_CREATE|os.O_APPEND, "line")
	n, path := m.fs.nodes.beingWritten()[0], api.Join(dir, name)
	n.mu.Lock()
	defer n.mu.Unlock()
	r.committed(m.fs.Client.Begin().Put(path, nil, client.PutOptions{}).Mark(n.mark, path, false).Commit(r.Context()))
	return file
}

func TestANewFileFinishesWhatItsCommitInDoubtMadeButNoPartThatHasReplacedThat(t *testing.T) {
	r := newQuietRig(t)
	m, dir := r.mountTooDeep()
	r.ok(r.createInDoubt(m, dir, "own").Close())
	r.awaitReleases(m)
	r.holds(dir+"/own", "line")

	file := r.createInDoubt(m, dir, "replaced")
	r.replaceWithAPart(dir + "/replaced")
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holdsUnfinished(dir+"/replaced", "halfline")
}

func TestANewFileFinishesWhatItsCommitInDoubtMadeThoughThatIsMovedAwayAndBack(t *testing.T) {
	known.Bug(t)
	r := newQuietRig(t)
	m, dir := r.mountTooDeep()
	file := r.createInDoubt(m, dir, "f")
	r.committed(r.other.Move(t.Context(), dir+"/f", dir+"/g", client.MoveOptions{}))
	r.committed(r.other.Move(t.Context(), dir+"/g", dir+"/f", client.MoveOptions{}))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds(dir+"/f", "line")
}

func TestAnAppenderWhoseLeaseHasEndedUnseenFinishesNoPartThatHasReplacedItsFile(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE|os.O_APPEND, "first")
	r.ok(file.Sync())
	r.more(file, "line")
	r.replaceWithAPart("/f")
	m.keepTrack()
	leases, err := r.other.Leases(t.Context(), &client.LeaseFilter{})
	r.ok(err)
	for _, lease := range leases {
		if lease.GetKind() == api.HeldLease_LOCKS {
			r.committed(r.other.DropLeases(t.Context(), &client.LeaseFilter{Id: lease.GetId()}))
		}
	}
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holdsUnfinished("/f", "halfline")
}

// Once that save turns out to have been applied, nothing is left to save but the metadata.
func TestARewriteWhoseFirstSaveTimedOutDoesNotTakeOverItsSuccessor(t *testing.T) {
	r := newQuietRig(t)
	dir := strings.Repeat("/d", api.MaxClaimDepth)
	r.committed(r.other.Mkdir(t.Context(), dir, client.MkdirOptions{Parents: true}))
	for name, root := range map[string]string{"claimed": "/", "unclaimed": dir} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := &rig{TB: t, cluster: r.cluster, other: r.other}
			var deaf atomic.Bool
			m, path := r.garbledMount(&deaf), api.Join(root, "f")
			r.open(m.at(name), os.O_CREATE|os.O_EXCL, "") // That gives the mount its lease.
			file := r.open(m.at(path), os.O_CREATE|os.O_TRUNC, "head")
			appender := r.open(m.at(path), os.O_APPEND, "line")
			deaf.Store(true)
			r.fails(file.Sync(), syscall.ETIMEDOUT)
			deaf.Store(false)
			r.holdsUnfinished(path, "headline")
			private := client.Metadata{Mode: new(uint32(0o600))}
			r.committed(r.other.Put(t.Context(), path, []byte("secret"), client.PutOptions{Replace: true, Force: true, Metadata: private}))
			if err := errors.Join(file.Close(), appender.Close()); errors.Is(err, syscall.ESTALE) {
				t.Error("a close gave", err)
			}
			if info, err := r.other.Stat(t.Context(), path); err != nil || info.Mode != 0o600 {
				t.Fatal("it has become", info, err)
			}
		})
	}
}

func TestNoEmptyFileStandsInForOneThatWasMovedWhileItsFirstSaveWasInDoubt(t *testing.T) {
	r := newQuietRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	r.replace("/other", "")
	_, _, err := m.fs.Client.Mark(t.Context(), "/other", client.MarkOptions{}) // That gives the mount its lease.
	r.ok(err)
	for name, content := range map[string]string{"small": "result", "large": noise(api.MaxInline + 1)} {
		file := r.open(m.at(name), os.O_CREATE|os.O_APPEND, content)
		r.committed(r.other.SetQuota(t.Context(), "/", client.Quota{Bytes: 1}))
		r.fails(file.Sync(), syscall.EDQUOT) // That leaves nothing to upload.
		r.committed(r.other.SetQuota(t.Context(), "/", client.Quota{}))
		deaf.Store(true)
		r.fails(file.Sync(), syscall.ETIMEDOUT)
		deaf.Store(false)
		r.committed(r.other.Move(t.Context(), "/"+name, "/moved-"+name, client.MoveOptions{}))
		r.ok(file.Close())
		r.awaitReleases(m)
		if got, _, err := r.other.WithUnfinished().ReadFile(t.Context(), "/"+name); !client.Absent(err) {
			r.same(name, got, err, content)
		}
	}
}

func TestACloseFinishesWhatTheTimersCommitInDoubtMadeThoughThatIsMovedAwayAndBack(t *testing.T) {
	for name, dir := range map[string]string{"lost": "/d", "unclaimed": strings.Repeat("/d", api.MaxClaimDepth)} {
		t.Run(name, func(t *testing.T) {
			r := newQuietRig(t)
			r.committed(r.other.Mkdir(t.Context(), dir, client.MkdirOptions{Parents: true}))
			var deaf atomic.Bool
			m := r.leasedMount(&deaf)
			file := r.open(m.at(dir+"/f"), os.O_CREATE|os.O_APPEND, "line")
			deaf.Store(true)
			m.attend()
			deaf.Store(false)
			r.holdsUnfinished(dir+"/f", "")
			r.moves(dir+"/f", dir+"/g")
			r.moves(dir+"/g", dir+"/f")
			if name == "lost" {
				r.loseMark(m.fs.nodes.beingWritten()[0])
			}
			r.ok(file.Close())
			r.awaitReleases(m)
			r.holds(dir+"/f", "line")
		})
	}
}
