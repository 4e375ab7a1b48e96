//go:build linux

package mount

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

var (
	jobStories    = flag.Uint64("job-stories", 40, "how many stories of a job whose file others move, replace and remove")
	firstJobStory = flag.Uint64("first-job-story", 0, "the seed of the first of those")
)

// A job writes words. Some of its saves end in doubt, and another client moves, replaces and removes what is in its directory.
// No part of its output passes for the whole. After its close the output is whole in the tree or the trash, or its end is in the file of another.
func TestAJobsOutputIsWholeWhateverBecomesOfItsFile(t *testing.T) {
	r := newRig(t)
	var deaf, mute atomic.Bool
	m := r.tappedMount(&deaf, func(write *api.Write) {
		if mute.Load() {
			lose(write)
		}
	})
	for seed := *firstJobStory; seed < *firstJobStory+*jobStories; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			r := &rig{TB: t, cluster: r.cluster, other: r.other}
			j := &jobStory{rig: r, m: m, deaf: &deaf, mute: &mute, rng: rand.New(rand.NewPCG(seed, 0)), dir: fmt.Sprint("/", seed)}
			j.run()
		})
	}
}

type jobStory struct {
	*rig
	m      mounted
	deaf   *atomic.Bool
	mute   *atomic.Bool // No write of the mount is applied.
	rng    *rand.Rand
	dir    string
	file   *os.File
	output string
}

const anothers = "another's "

func (j *jobStory) run() {
	j.committed(j.other.Mkdir(j.Context(), j.dir, client.MkdirOptions{}))
	flags := []int{os.O_APPEND, os.O_APPEND, os.O_TRUNC, os.O_APPEND | os.O_EXCL, os.O_APPEND | os.O_TRUNC}[j.rng.IntN(5)]
	if flags&os.O_EXCL == 0 && j.rng.IntN(3) == 0 {
		j.replace(j.dir+"/a", "")
	}
	j.Logf("flags %#o", flags)
	j.output = "first "
	j.file = j.open(j.m.at(j.dir+"/a"), os.O_CREATE|flags, j.output)
	for step := range 2 + j.rng.IntN(10) {
		j.step(step)
	}
	for name, content := range j.wholeFiles() {
		if content != "" && content != anothers {
			j.Fatalf("%s passes for whole with %q before the close", name, content)
		}
	}
	if err := j.file.Close(); !errors.Is(err, syscall.ESTALE) {
		j.ok(err)
	}
	j.awaitReleases(j.m)
	found := false
	files := j.wholeFiles()
	for name, content := range files {
		end, joined := strings.CutPrefix(content, anothers)
		switch {
		case content == anothers:
		case content == j.output, joined && strings.HasSuffix(j.output, end):
			found = true
		case content != "" || !strings.HasPrefix(name, "trash"): // The empty file that it found may have been removed.
			j.Errorf("%s passes for whole with %q", name, content)
		}
	}
	if !found {
		j.Errorf("none of %q has %q", files, j.output)
	}
}

func (j *jobStory) step(step int) {
	names := []string{j.dir + "/a", j.dir + "/b"}
	if j.rng.IntN(4) == 0 {
		names[0], names[1] = names[1], names[0]
	}
	var err error
	kinds := []string{
		"write", "write", "write", "sync", "sync in doubt", "timer", "timer in doubt", "look", "replace", "replace", "move", "remove", "end lease",
	}
	kind := kinds[j.rng.IntN(len(kinds))]
	j.deaf.Store(strings.HasSuffix(kind, "in doubt"))
	defer j.deaf.Store(false)
	j.mute.Store(j.deaf.Load() && j.rng.IntN(3) == 0)
	defer j.mute.Store(false)
	switch kind {
	case "write":
		word := fmt.Sprint("word", step, " ")
		j.more(j.file, word)
		j.output += word
	case "sync":
		j.ok(j.file.Sync())
	case "sync in doubt":
		err = j.file.Sync()
	case "timer", "timer in doubt":
		j.m.attend()
	case "look":
		j.lookAt(j.m)
	case "replace":
		_, err = j.other.Put(j.Context(), names[0], []byte(anothers), client.PutOptions{Replace: true, Force: true})
	case "move":
		_, err = j.other.Move(j.Context(), names[0], names[1], client.MoveOptions{Replace: true, Force: true})
	case "remove":
		_, err = j.other.Remove(j.Context(), names[0], client.RemoveOptions{Force: true})
	case "end lease":
		j.endLeases()
	}
	j.Log(kind, names, j.mute.Load(), err)
}

// wholeFiles returns the contents of all in the directory, and in its trash, that is not unfinished. It takes those items out of the trash.
func (j *jobStory) wholeFiles() map[string]string {
	files := map[string]string{}
	read := func(name, path string) {
		data, info, err := j.other.WithUnfinished().ReadFile(j.Context(), path)
		if client.Absent(err) {
			return
		}
		j.ok(err)
		if !info.Unfinished {
			files[name] = string(data)
		}
	}
	read("a", j.dir+"/a")
	read("b", j.dir+"/b")
	for item, err := range j.other.Trash(j.Context()) {
		j.ok(err)
		if api.Within(item.Path, j.dir) {
			j.committed(j.other.RestoreTrash(j.Context(), item.Id, "/restored"))
			read("trash "+item.Id, "/restored")
			j.committed(j.other.Remove(j.Context(), "/restored", client.RemoveOptions{SkipTrash: true}))
		}
	}
	return files
}
