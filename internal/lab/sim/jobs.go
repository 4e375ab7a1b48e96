package sim

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

const (
	jobsDir = "/jobs"
	rival   = "rival" // This is what is put over a job's file.
)

// jobs open, save and finish files as mounts do, while the files are moved, cloned, replaced and removed.
// No part of a file may ever pass for the whole: not in the tree, in a clone, or in the trash. A file that
// nobody replaced or removed must end up whole.
type jobs struct {
	mu     sync.Mutex
	byName map[string]*job
}

// job is one file. All its copies have its name.
type job struct {
	name      string
	parts     [][]byte
	appends   bool
	opened    bool // Until this is set the file may be finished while empty, since the job has not begun.
	contested bool // It may have been replaced or removed.
	id        []byte
	moved     bool   // It may have been moved.
	known     uint64 // Its writer knows where it was in this version.
}

func newJobs() crew { return &jobs{byName: map[string]*job{}} }

func (js *jobs) prepare(ctx context.Context, c *client.Client) error {
	_, err := c.Mkdir(ctx, jobsDir, client.MkdirOptions{Parents: true})
	return err
}

func (js *jobs) newJob(k *worker) *job {
	js.mu.Lock()
	defer js.mu.Unlock()
	j := &job{name: fmt.Sprint("job", len(js.byName)), appends: k.chance(2)}
	for range 1 + k.IntN(4) {
		j.parts = append(j.parts, noise(k.dice, 1+k.IntN(pick(k.dice, 50, 50, 5000, 100_000))))
	}
	js.byName[j.name] = j
	return j
}

// persist repeats a call while the faults excuse its failure.
func persist[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for {
		result, err := call()
		if !passing(err) || !retry.Sleep(ctx, 100*ms) {
			return result, err
		}
	}
}

func (js *jobs) work(ctx context.Context, k *worker) error {
	for k.going(200 * ms) {
		if err := js.newJob(k).run(ctx, k); err != nil {
			return err
		}
	}
	return nil
}

func (j *job) dir() string { return path.Join(jobsDir, j.name) }

func (j *job) run(ctx context.Context, k *worker) error {
	parts := k.client.Internal()
	made, err := persist(ctx, func() (*api.Outcome, error) {
		return parts.Conn.Describe(ctx, optest.Ops("mkdir -p %s", j.dir())...)
	})
	if err != nil {
		return err
	}
	dir := &api.Ref{Id: made.GetEntry().GetId(), Path: made.GetPath(), Version: made.GetVersion()}
	exclusive := write.CreateOptions{Exclusive: true}
	h, opened, err := parts.Files.Create(ctx, dir, j.name, exclusive, write.Options{Settle: true})
	if passing(err) {
		return nil
	}
	if err != nil {
		return err
	}
	defer h.Close()
	j.opened, j.id, j.known = true, opened.Entry.GetId(), opened.Version

	var size int64
	for _, part := range j.parts {
		_, err := persist(ctx, func() (int64, error) {
			if j.appends {
				return h.Append(ctx, part)
			}
			return size, h.WriteAt(ctx, part, size)
		})
		if err != nil {
			return err
		}
		size += int64(len(part))
		if err := j.save(ctx, k, h, api.Save_WRITING); err != nil {
			return err
		}
	}
	return j.save(ctx, k, h, api.Save_FINISHED)
}

// save makes one save, after whatever else befalls the file and the worker.
func (j *job) save(ctx context.Context, k *worker, h *write.Handle, stage api.Save_Stage) error {
	if k.chance(3) {
		j.disturb(ctx, k)
	}
	if k.chance(6) {
		k.cutOff(k.between(0, pick(k.dice, 1000*ms, 3000*ms)))
	}
	saved, err := persist(ctx, func() (write.Saved, error) { return h.Save(ctx, write.SaveOptions{Stage: stage}) })
	k.note("saves", "job", j.name, "stage", stage, "version", saved.Version, "item", saved.TrashID, "result", err)
	if err != nil {
		return fmt.Errorf("%s: %w", j.name, err)
	}
	k.world.count("saves of jobs", 1)
	if !saved.Displaced {
		j.known = saved.Version
	}
	if saved.Displaced && j.moved && !j.contested { // A move is followed only as far back as the history goes.
		_, err := persist(ctx, func() (*api.Events, error) {
			for page, err := range k.client.WatchPages(ctx, "/", j.known) {
				if err != nil || page.GetThrough() > j.known {
					return page, err
				}
			}
			return nil, ctx.Err()
		})
		j.contested = api.CodeOf(err) == api.Code_EXPIRED
	}
	if saved.Displaced && !j.contested {
		return fmt.Errorf("%s has been saved to the trash, though nobody took its file", j.name)
	}
	if saved.TrashID == "" {
		return nil
	}
	// The audit checks the item if this succeeds. It may have expired by now.
	k.world.count("saves to the trash", 1)
	aside := path.Join(jobsDir, saved.TrashID)
	restore := &api.Op{Op: &api.Op_RestoreTrash{
		RestoreTrash: &api.RestoreTrash{Id: saved.TrashID, To: path.Join(aside, j.name)},
	}}
	_, err = k.client.Apply(ctx, optest.Parse("mkdir "+aside), restore)
	k.note("restores", "item", saved.TrashID, "result", err)
	return nil
}

// disturb makes one attempt, which may fail or land late, at what others do to a file that is open.
func (j *job) disturb(ctx context.Context, k *worker) {
	dir := pick(k.dice, j.dir(), j.dir(), j.dir()+"-moved")
	op := fmt.Sprintf("cp %s %s-%d", dir, j.dir(), k.IntN(3))
	switch choice := k.IntN(5); {
	case choice == 0:
		op, j.moved = fmt.Sprintf("mv %s %[1]s-moved", j.dir()), true
	case choice == 1:
		op, j.contested = fmt.Sprintf("rm %s -r -force", dir), true
	case choice < 4 && !j.appends: // Appends would rightly go on to the rival.
		op, j.contested = fmt.Sprintf("put %s/%s %s -replace -force -trash", dir, j.name, rival), true
	}
	_, err := k.client.Apply(ctx, optest.Parse(op))
	k.note("disturbs", "by", op, "result", err)
}

func (js *jobs) audit(ctx context.Context, c *client.Client) error {
	var files []client.Info
	err := insist(ctx, func() error {
		files = nil
		for info, err := range c.List(ctx, jobsDir, client.ListOptions{Recursive: true}) {
			if err != nil {
				return err
			}
			if info.GetKind() == api.Kind_FILE && !info.GetUnfinished() {
				files = append(files, info)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	whole := map[string]bool{}
	for _, info := range files {
		data, err := readFile(ctx, c, path.Join(jobsDir, info.GetName()))
		if err != nil {
			return err
		}
		j := js.byName[path.Base(info.GetName())]
		excused := (j.contested && string(data) == rival) || (!j.opened && len(data) == 0)
		if !excused && !bytes.Equal(data, bytes.Join(j.parts, nil)) {
			return fmt.Errorf("%s is called whole, but its %d bytes are not the output", info.GetName(), len(data))
		}
		whole[string(info.GetId())] = true
	}
	for _, j := range js.byName {
		if j.opened && !j.contested && !whole[string(j.id)] {
			return fmt.Errorf("%s has finished, but its file is missing or unfinished", j.name)
		}
	}
	return nil
}
