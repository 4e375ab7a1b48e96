//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/client"
)

// balanced is a delete through S3 whose requests go to the endpoints in turn, as behind a load balancer.
const balanced = "S3, by each endpoint in turn"

// deletes are the ways to delete a run file by file: through S3, or by a script on a mount.
var deletes = []string{
	"S3",
	balanced,
	`rm -r "$0"`,
	`rm -r "$0"/*`,
	`find "$0" -delete`,
	`python3 -c 'import shutil, sys; shutil.rmtree(sys.argv[1])' "$0"`,
}

// loops are further ways, which a pause of a minute ends. So they do not run where a mount may be paused.
var loops = []string{
	`for d in $(ls "$0" | sort); do rm -r "$0/$d"; done`,
	`find "$0" -mindepth 1 -maxdepth 1 | xargs -n 1 rm -r`,
	`python3 -c 'import os, sys; [os.unlink(f"{d}/{f}") for d, _, fs in os.walk(sys.argv[1]) for f in fs]' "$0"`,
}

// sweeps moves a file into a run that is being deleted file by file.
type sweeps struct{ *run }

func (w *sweeps) audit(context.Context, *client.Client) {}

func (w *sweeps) start() {
	w.spawn(func(rng *rand.Rand) {
		for n, c := 0, w.client(rng); w.going(); n++ {
			w.race(c, rng, fmt.Sprint("/sweeps/", n), oneOf(rng, deletes...), 20, anywhere)
			sleep(0.5)
		}
	})
}

// aim says where a move may go: so many levels down, and to one of some names. Only "/old" is taken.
type aim struct {
	depths []int
	names  []string
}

var anywhere = aim{[]int{0, 12}, []string{"/old", "/new"}}

// race makes its move once a delete has taken the first of so many files.
func (w *sweeps) race(c *client.Client, rng *rand.Rand, root, kind string, files int, at aim) {
	deep := root + "/run/z" + strings.Repeat("/d", oneOf(rng, at.depths...))
	tx := c.Begin().Put(deep+"/old", nil, client.PutOptions{Parents: true}).Put(root+"/precious", []byte(root), client.PutOptions{})
	firsts := []string{root + "/run/a"}
	if files == slowFiles && strings.Contains(kind, "rmtree") { // Some releases of Python begin with the last subdirectory.
		firsts = append(firsts, root+"/run/zz")
	}
	for _, dir := range firsts {
		for i := range files {
			tx.Put(fmt.Sprint(dir, "/", i), nil, client.PutOptions{Parents: true})
		}
	}
	must(tx.Commit(w.ctx))

	mount, endpoint, call := oneOf(rng, w.mounts...), oneOf(rng, w.endpoints...), w.now()
	if files == slowFiles {
		mount = w.mounts[0] // It waits through the outage.
	}
	turn := rng.IntN(len(w.endpoints))
	var ended atomic.Bool
	deleted := make(chan struct{})
	go func() {
		defer close(deleted)
		defer ended.Store(true)
		if kind == "S3" {
			w.note("%s: a delete by prefix gave %v", root, w.deleteByPrefix(endpoint, root+"/run/"))
			return
		}
		if kind == balanced {
			w.note("%s: a balanced delete gave %v", root, w.deleteInTurn(root+"/run/", turn))
			return
		}
		_, said, code := w.execute(nil, nil, "sh", "-c", kind, mount.dir+root+"/run")
		w.note("%s: %s gave %d: %s", root, kind, code, said)
	}()
	begun := false
	for !begun && !ended.Load() {
		begun = slices.ContainsFunc(firsts, func(dir string) bool { return client.Absent(second(c.Stat(w.ctx, dir+"/0"))) })
		sleep(0.01)
	}
	if !begun {
		return
	}
	to := deep + oneOf(rng, at.names...)
	_, moved := c.Move(w.ctx, root+"/precious", to, client.MoveOptions{Replace: true})
	<-deleted
	if w.outcome(moved, call, "a move in "+root, absent) != done {
		if files == slowFiles {
			w.say("%s met no move, so it proves nothing", kind)
		}
		return
	}
	isEmptied := func(dir string) bool {
		left, _ := c.Stat(w.ctx, dir) // It may have gone.
		return left.GetFiles() == 0
	}
	if files == slowFiles && !slices.ContainsFunc(firsts, isEmptied) {
		w.say("%s ended before it came to the arrival, so it proves nothing", kind)
	}
	if kind == balanced && files != slowFiles && w.now()-call > time.Minute {
		return // A stopped endpoint may have made it pause for a minute, which ends a delete.
	}
	w.count("moves into a delete that was under way")
	if _, err := c.Stat(w.ctx, to); client.Absent(err) {
		w.violation("P11 a delete swallowed what had just moved in", "%s took %s", kind, to)
	}
}

func (w *sweeps) deleteByPrefix(e *endpoint, dir string) error {
	bucket, prefix := object(dir)
	listed, err := e.ListObjectsV2(w.ctx, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: prefix})
	if err != nil {
		return err
	}
	for _, each := range listed.Contents {
		within(3*time.Minute, func() bool {
			_, err = e.DeleteObject(w.ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: each.Key})
			return classify(err) != nothing && classify(err) != unknown || !w.going()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteInTurn empties a directory level by level. If it is refused a key it makes a second pass, as rclone does.
func (w *sweeps) deleteInTurn(dir string, turn int) error {
	bucket, top := object(dir)
	program := func(o *s3.Options) { o.AppID = dir } // So no other race's removals begin its delete.
	send := func(request func(*endpoint) error) (err error) {
		within(3*time.Minute, func() bool {
			turn++
			err = request(w.endpoints[turn%len(w.endpoints)])
			return classify(err) != nothing && classify(err) != unknown || !w.going()
		})
		return err
	}
	var empty func(prefix *string) error
	empty = func(prefix *string) error {
		var listed *s3.ListObjectsV2Output
		err := send(func(e *endpoint) (err error) {
			listed, err = e.ListObjectsV2(w.ctx, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: prefix, Delimiter: new("/")}, program)
			return err
		})
		if err != nil {
			return err
		}
		for _, each := range listed.Contents {
			err = errors.Join(err, send(func(e *endpoint) error {
				return second(e.DeleteObject(w.ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: each.Key}, program))
			}))
		}
		for _, below := range listed.CommonPrefixes {
			err = errors.Join(err, empty(below.Prefix))
		}
		return err
	}
	if empty(top) == nil {
		return nil
	}
	return empty(top)
}

// slowFiles take some minutes to delete, at the cadence of slowDeletes.
const slowFiles = 400

// slowDeletes races a move against each way to delete. Those that go file by file last minutes,
// and meet an outage and a restart of the endpoints.
func slowDeletes(r *run) {
	w, n := &sweeps{r}, 0
	var races sync.WaitGroup
	for _, kind := range slices.Concat(deletes, loops) {
		for _, depth := range anywhere.depths {
			for _, name := range anywhere.names {
				rng, root := split(r.rng), fmt.Sprint("/sweeps/", n)
				n++
				races.Go(func() { w.race(r.client(rng), rng, root, kind, slowFiles, aim{[]int{depth}, []string{name}}) })
			}
		}
	}
	sleep(30)
	r.fault("every server is dead", func() {
		each(r.peers, (*server).kill)
		sleep(70)
		each(r.peers, (*server).start)
	})
	sleep(20)
	r.fault("every endpoint is killed", func() {
		each(r.endpoints, (*endpoint).kill)
		each(r.endpoints, (*endpoint).start)
	})
	races.Wait()
	w.raceWholeDeletes()
}

// raceWholeDeletes moves a file into a run while a delete that is one operation looks at it and commits.
func (w *sweeps) raceWholeDeletes() {
	// Each script is given the binary, the run, and a local directory. The move comes once that has a file "begun".
	scripts := []string{`mkdir "$2/from" && : >"$2/from/kept" && : >"$2/begun" && "$0" sync --delete "$2/from" "$1"`}
	if command(w.ctx, nil, "python3", "-c", "import fsspec").Run() == nil {
		for _, target := range []string{`"$1"`, `"$1/*"`} {
			scripts = append(scripts, `python3 -P -c 'import sys; from coppice.filesystem import CoppiceFileSystem as F
fs = F(); fs.ls("/"); open(sys.argv[2], "w"); fs.rm(sys.argv[1], recursive=True)' `+target+` "$2/begun"`)
		}
	} else {
		w.say("NOT RUN: the races with fsspec need that package")
	}
	if os.Getuid() == 0 {
		scripts = append(scripts, `"$0" run --spool "$2/spool" "$1" -- sh -c ': >"$0/begun"; rm -r z' "$2"`)
	} else {
		w.say("NOT RUN: the races with a task need root")
	}
	for n := range 10 * len(scripts) {
		w.raceWhole(fmt.Sprint("/sweeps/whole", n), scripts[n%len(scripts)])
	}
}

func (w *sweeps) raceWhole(root, script string) {
	c, local := w.clients[0], w.dir+root
	deep := root + "/run/z" + strings.Repeat("/d", oneOf(w.rng, 0, 12))
	tx := c.Begin()
	for _, path := range []string{deep + "/old", root + "/run/kept", root + "/precious"} {
		tx.Put(path, nil, client.PutOptions{Parents: true})
	}
	must(tx.Commit(w.ctx))
	check(os.MkdirAll(local, 0o755))
	env, argv := append(w.env(), "PYTHONPATH="+binaries+"/python"), []string{"/bin/sh", "-c", script, binary, root + "/run", local}
	cmd := command(w.ctx, env, argv...)
	if os.Getuid() == 0 {
		cmd = command(w.ctx, env, append([]string{self, "apart", w.dir}, argv...)...)
		cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWNS
	}
	check(cmd.Start())
	if !within(time.Minute, func() bool { return second(os.Stat(local+"/begun")) == nil }) {
		panic(script + " did not begin")
	}
	sleep(oneOf(w.rng, 0.01, 0.1, 0.6) * w.rng.Float64())
	_, moved := c.Move(w.ctx, root+"/precious", deep+"/new", client.MoveOptions{})
	deleted := cmd.Wait()
	w.note("%s: the move gave %v, and %s gave %v", root, moved, script, deleted)
	if moved != nil {
		return
	}
	w.count("moves that came before a whole delete's commit")
	if _, err := c.Stat(w.ctx, deep+"/new"); client.Absent(err) {
		w.violation("P11 a delete swallowed what had just moved in", "%s took %s", script, deep+"/new")
	}
}
