//go:build linux

package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/coppicefs/coppice/client"
)

// jobs keep an output open on a mount, while one rival each removes, replaces or moves it, and somebody reads it.
// Every byte of a job that saw success must be in the tree or the trash, and no part may pass for the whole.
type jobs struct {
	*run
	mu   sync.Mutex
	kept map[string]string // from a path to its blob, for the audit
}

// way is how a job writes. In its script, `emit FROM TO` writes those pieces of the output, of which there are $N.
type way struct {
	name, script string
	checksClose  bool
	closesEarly  bool // a descriptor is closed or synced before the end
}

var ways = []way{
	{"open", `emit 0 $N "$OUT"`, true, false},
	{"fsync", `SYNC=true emit 0 $N "$OUT"`, true, true},
	{"backwards", `BACKWARDS=true emit 0 $N "$OUT"`, true, false},
	{"redirect", `emit 0 $N > "$OUT"`, false, true},
	{"block", `{ emit 0 1; emit 1 $N; } > "$OUT"`, false, true},
	{"exec", `exec 3> "$OUT"; emit 0 1 >&3; emit 1 $N >&3; exec 3>&-`, false, true},
	{"append", `emit 0 $N >> "$OUT"`, false, true},
	{"later", `exec 3> "$OUT"; LINGER=0s emit 0 $N >&3; emit $N $N 3>&-; exec 3>&-`, false, true},
	// tee passes on nothing until its open has returned.
	{"tee", `emit 0 $N | tee "$OUT" | { head -c 1; echo tried >&2; cat; } > /dev/null`, true, false},
}

// rival is what somebody else does to a job's output.
type rival struct {
	name     string
	removes  bool
	replaces bool
	empties  bool // it gives the same file new content
	polite   bool // it must be refused while the file is open
	do       func(j *job, rng *rand.Rand) error
}

func byCommand(line string) func(*job, *rand.Rand) error {
	return func(j *job, rng *rand.Rand) error {
		words := strings.NewReplacer("DIR", j.dir, "OUT", j.out, "OTHER", j.root+"/other", "ELSEWHERE", j.root+"/elsewhere").Replace(line)
		_, err := j.coppice(rng, blob(j.other), strings.Fields(words)...)
		return err
	}
}

func byShell(script string, sameMount bool) func(*job, *rand.Rand) error {
	return func(j *job, rng *rand.Rand) error {
		m := j.m
		if !sameMount {
			m = oneOf(rng, without(j.mounts, j.m)...)
		}
		j.note("%s: the rival is on %s", j.root, m.name())
		life := m.life.Load()
		_, complaints, code := j.execute([]string{"ROOT=" + m.dir + j.root}, blob(j.other), "bash", "-c", script)
		if code != 0 || m.diedSince(life) {
			return fmt.Errorf("exit %d: %s", code, brief(complaints))
		}
		return nil
	}
}

// rewrite opens the output with O_TRUNC.
const rewrite = "rewrite on another mount"

// moveOfDirectory may come before tee has opened the output, since a rival waits only for the program that feeds tee.
const moveOfDirectory = "mv of the directory"

var rivals = []rival{
	{name: "none", do: func(*job, *rand.Rand) error { return nil }},
	{name: "rm -r", removes: true, polite: true, do: byCommand("rm -r DIR")},
	{name: "rm -r --force", removes: true, do: byCommand("rm -r --force DIR")},
	{name: "rm", removes: true, polite: true, do: byCommand("rm OUT")},
	{name: "put --replace", replaces: true, polite: true, do: byCommand("put --replace - OUT")},
	{name: "put --replace --force", replaces: true, empties: true, do: byCommand("put --replace --force - OUT")},
	{name: "mv --replace", replaces: true, polite: true, do: byCommand("mv --replace OTHER OUT")},
	{name: "mv --replace --force", replaces: true, do: byCommand("mv --replace --force OTHER OUT")},
	{name: moveOfDirectory, do: byCommand("mv DIR ELSEWHERE")},
	{name: "mv of the file", do: byCommand("mv OUT ELSEWHERE")},
	{name: "cp of the directory", do: byCommand("cp DIR ELSEWHERE")},
	{name: "rm -rf on its mount", removes: true, do: byShell(`rm -rf "$ROOT/run"`, true)},
	{name: "rm -rf on another mount", removes: true, do: byShell(`rm -rf "$ROOT/run"`, false)},
	{name: "rename on its mount", replaces: true, do: byShell(`mv -f "$ROOT/other" "$ROOT/run/out"`, true)},
	{name: "rename on another mount", replaces: true, do: byShell(`mv -f "$ROOT/other" "$ROOT/run/out"`, false)},
	{name: rewrite, replaces: true, empties: true, do: byShell(`dd bs=1M iflag=fullblock status=none conv=fsync of="$ROOT/run/out"`, false)},
	{name: "S3 PUT", replaces: true, do: func(j *job, rng *rand.Rand) error {
		bucket, key := object(j.out)
		_, err := oneOf(rng, j.endpoints...).PutObject(j.ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(blob(j.other))})
		return err
	}},
	{name: "S3 DELETE", removes: true, do: func(j *job, rng *rand.Rand) error {
		bucket, key := object(j.out)
		_, err := oneOf(rng, j.endpoints...).DeleteObject(j.ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key})
		return err
	}},
}

type job struct {
	*jobs
	root, dir, out string
	m              *mount
	way            way
	rival          rival
	id, other      string // the blobs of the job and of its rival
	whole          []byte
	pieces         int
	pause, linger  time.Duration // between two pieces, and before the close

	// What happened, and when.
	started, closing, ended time.Duration
	code                    int
	said                    string
	life                    int64 // This is the life of the mount in which the job began.
	mountDied               bool
	missed                  time.Duration // By then the open of tee had failed with ENOENT; 0 if it did not.
	rivalCall, rivalReturn  time.Duration
	rivalErr                error
	opened                  time.Duration // from when the file is known to have had a live writer
	replaced                time.Duration // when a reader was first given the rival's bytes
	parts                   []part
}

// part is the start of a job's output, which a reader was given as a whole file.
type part struct {
	size  int
	when  time.Duration
	where string
}

func (j *job) String() string {
	return fmt.Sprintf("%s on %s (%s, %d bytes in %d pieces %v apart) began at %.2f, wrote until %.2f, ended at %.2f with exit %d %q; rival %q from %.2f to %.2f: %v",
		j.root, j.m.name(), j.way.name, len(j.whole), j.pieces, j.pause, j.started.Seconds(), j.closing.Seconds(), j.ended.Seconds(), j.code, j.said,
		j.rival.name, j.rivalCall.Seconds(), j.rivalReturn.Seconds(), j.rivalErr)
}

func (w *jobs) start() {
	w.kept = map[string]string{}
	ready := make(chan *job, 60) // so that jobs can start while writes are stalled
	w.spawn(func(rng *rand.Rand) {
		defer close(ready)
		for n := 0; w.going(); {
			var batch []*job
			tx := w.client(rng).Begin()
			for range 20 {
				j := w.plan(rng, fmt.Sprint("/jobs/", n))
				tx.Mkdir(j.dir, client.MkdirOptions{Parents: true}).Put(j.root+"/other", blob(j.other), client.PutOptions{})
				batch, n = append(batch, j), n+1
			}
			must(tx.Commit(w.ctx))
			each(batch, func(j *job) { ready <- j })
		}
	})
	w.spawn(func(rng *rand.Rand) {
		slots := make(chan struct{}, 64)
		for j := range ready {
			if w.going() {
				slots <- struct{}{}
				w.fork(rng, func(rng *rand.Rand) { defer func() { <-slots }(); j.play(rng) })
				time.Sleep(220 * time.Millisecond)
			}
		}
	})
}

func (w *jobs) plan(rng *rand.Rand, root string) *job {
	j := &job{jobs: w, root: root, dir: root + "/run", out: root + "/run/out", m: oneOf(rng, w.mounts...), way: oneOf(rng, ways...), rival: oneOf(rng, rivals...), pieces: 2 + rng.IntN(6)}
	size := oneOf(rng, 2000, 2000, 30_000, 150_000, 150_000, 1<<20)
	if rng.IntN(40) == 0 && j.way.name != "append" { // more than a chunk
		size = 10 << 20
	}
	j.id, j.other = newBlob(rng, size+rng.IntN(size/4)), newBlob(rng, 100+rng.IntN(3000))
	life := oneOf(rng, 400*time.Millisecond, 1500*time.Millisecond, 4*time.Second, 4*time.Second, 12*time.Second)
	if j.pause, j.linger = life/time.Duration(j.pieces), life/time.Duration(j.pieces); rng.IntN(3) == 0 { // it writes all at once, and then stays
		j.pause, j.linger = 0, life
	}
	return j
}

func piece(whole []byte, i, of int) []byte { return whole[len(whole)*i/of : len(whole)*(i+1)/of] }

// emit is a job's program. It tells its standard error when it has begun, and when it has written its last.
func emit(args []string) {
	var from, to, pieces int
	flags := flag.NewFlagSet("emit", flag.ExitOnError)
	id, sync, backwards := flags.String("blob", "", ""), flags.Bool("sync", false, ""), flags.Bool("backwards", false, "")
	pause, linger := flags.Duration("pause", 0, ""), flags.Duration("linger", 0, "")
	flags.IntVar(&pieces, "pieces", 1, "")
	check(flags.Parse(args))
	must(fmt.Sscan(flags.Arg(0)+" "+flags.Arg(1), &from, &to))
	out, whole := os.Stdout, blob(*id)
	fail := func(doing string, err error) {
		if err != nil {
			fmt.Fprintf(os.Stderr, "closing %d\n%s: %v\n", time.Now().UnixNano(), doing, errors.Unwrap(err))
			os.Exit(1)
		}
	}
	if flags.NArg() > 2 {
		var err error
		out, err = os.OpenFile(flags.Arg(2), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
		fail("open", err)
	}
	fmt.Fprintln(os.Stderr, "writing")
	for i := from; i < to; i++ {
		var err error
		if last := pieces - 1 - i; *backwards {
			_, err = out.WriteAt(piece(whole, last, pieces), int64(len(whole)*last/pieces))
		} else {
			_, err = out.Write(piece(whole, i, pieces))
		}
		if fail("write", err); *sync && (pieces-i)%2 == 1 {
			fail("fsync", out.Sync())
		}
		if i < pieces-1 {
			time.Sleep(*pause)
		}
	}
	if to == pieces && *linger > 0 {
		time.Sleep(*linger)
		fmt.Fprintln(os.Stderr, "closing", time.Now().UnixNano())
	}
	if flags.NArg() > 2 {
		fail("close", out.Close())
	}
}

func (j *job) play(rng *rand.Rand) {
	j.whole = blob(j.id)
	script := fmt.Sprintf(`set -eo pipefail; emit() { "$SELF" emit -blob %s -pieces $N -pause %v -linger ${LINGER:-%v} -sync=${SYNC:-false} -backwards=${BACKWARDS:-false} "$@"; }; %s`, j.id, j.pause, j.linger, j.way.script)
	cmd := command(j.ctx, []string{"SELF=" + self, "OUT=" + j.m.dir + j.out, fmt.Sprint("N=", j.pieces)}, "bash", "-c", script)
	j.life = j.m.life.Load()
	lines, what := bufio.NewScanner(must(cmd.StderrPipe())), "the job "+j.root
	j.pending.Store(&what, nil)
	defer j.pending.Delete(&what)
	j.started = j.now()
	check(cmd.Start())
	reading, stopReading := context.WithCancel(j.ctx)
	defer stopReading()
	var others sync.WaitGroup
	begin := sync.OnceFunc(func() {
		if j.way.name != "tee" { // That may not have made its file yet.
			j.opened = j.now()
		}
		reader, rival := split(rng), split(rng)
		others.Go(func() { j.watch(reading, reader) })
		others.Go(func() {
			time.Sleep(time.Duration(rival.Float64() * rival.Float64() * float64(j.pause*time.Duration(j.pieces-1)+j.linger)))
			j.rivalCall = j.now()
			j.rivalErr = j.rival.do(j, rival)
			j.rivalReturn = j.now()
		})
	})
	for lines.Scan() {
		var nanos int64
		if lines.Text() == "writing" {
			begin()
		} else if lines.Text() == "tried" {
			if strings.HasSuffix(strings.ToLower(j.said), syscall.ENOENT.Error()) {
				j.missed = j.now()
			}
		} else if _, err := fmt.Sscanf(lines.Text(), "closing %d", &nanos); err != nil {
			j.said = strings.TrimSpace(j.said + " " + strings.ReplaceAll(lines.Text(), j.m.dir, ""))
		} else if j.closing == 0 {
			j.closing = time.Unix(0, nanos).Sub(j.began)
		}
	}
	_ = cmd.Wait()
	j.ended, j.code, j.mountDied = j.now(), cmd.ProcessState.ExitCode(), j.m.diedSince(j.life)
	stopReading()
	others.Wait()
	j.operations.Add(int64(j.pieces) + 2)
	j.note("job %v", j)
	j.judge(rng)
}

// watch reads the output by the routes that must refuse an unfinished file.
func (j *job) watch(ctx context.Context, rng *rand.Rand) {
	for c := j.client(rng); ctx.Err() == nil; sleep(0.05 + 0.3*rng.Float64()) {
		var data []byte
		var err error
		route := "the SDK"
		if j.opened == 0 {
			if info, _ := c.Stat(ctx, j.out); info.GetWriter() != nil {
				j.opened = j.now()
			}
		}
		switch dice := rng.IntN(40); {
		case dice == 0:
			route = "cat"
			data, err = j.coppice(rng, nil, "cat", j.out)
		case dice < 8:
			route = "S3"
			data, _, err = oneOf(rng, j.endpoints...).get(ctx, j.out)
		case dice < 30: // a read of a version does not wait
			var version uint64
			if version, err = c.Version(ctx); err == nil {
				route = fmt.Sprint("the SDK at version ", version)
				data, _, err = c.At(version).ReadFile(ctx, j.out)
			}
		default:
			data, _, err = c.ReadFile(ctx, j.out)
		}
		j.operations.Add(1)
		if err == nil && j.replaced == 0 && bytes.Equal(data, blob(j.other)) {
			j.replaced = j.now()
		}
		if err == nil && j.isPart(data) {
			j.parts = append(j.parts, part{len(data), j.now(), "read by " + route})
		} else if errors.Is(err, client.ErrUnfinished) && j.opened == 0 {
			if info, _ := c.Stat(ctx, j.out); info.GetWriter() != nil {
				j.opened = j.now()
			}
		}
	}
}

func (j *job) isPart(data []byte) bool {
	if j.way.name == "backwards" && len(data) == len(j.whole) {
		return !bytes.Equal(data, j.whole) && !bytes.Equal(data, blob(j.other)) // the rival's file may have the same size
	}
	return len(data) < len(j.whole) && bytes.HasPrefix(j.whole, data) && (len(data) > 0 || j.rival.name != rewrite)
}

// mayHaveReplaced reports whether the rival can have put its bytes in the output's place by some time.
// It cannot before its call, nor if it was told that nothing happened.
func (j *job) mayHaveReplaced(by time.Duration) bool {
	answer := classify(j.rivalErr)
	return j.rival.replaces && j.rivalCall > 0 && j.rivalCall <= by && (answer == done || answer == unknown || answer == strange)
}

// isStray reports whether a file has the rival's bytes, though the rival has put them nowhere.
func (j *job) isStray(name string, data []byte) bool {
	return name != "other" && bytes.Equal(data, blob(j.other)) && !j.mayHaveReplaced(j.now())
}

type found struct {
	data       []byte
	unfinished bool
}

// gather reads every file of the job's directory, and what has gone from there to the trash.
func (j *job) gather(c *client.Client) (files map[string]found, err error) {
	var pin *client.Pin
	for restored := 0; ; { // a rival of unknown outcome may land meanwhile
		if pin, err = c.Pin(j.ctx, 0); err != nil {
			return nil, err
		}
		defer func(pin *client.Pin) { _ = pin.Release(j.ctx) }(pin)
		before := restored
		for item, err := range c.ListTrash(j.ctx, client.TrashOptions{Path: j.root}) {
			if err == nil {
				_, err = c.RestoreTrash(j.ctx, item.Id, fmt.Sprintf("%s/trashed-%d-at-version-%d", j.root, restored, item.Version))
			}
			if restored++; err != nil {
				return nil, err
			}
		}
		if restored == before {
			break
		}
	}
	files = map[string]found{}
	for info, err := range pin.Walk(j.ctx, j.root) {
		if err != nil {
			return nil, err
		} else if !info.IsDir() {
			data, _, err := pin.WithUnfinished().ReadFile(j.ctx, j.root+"/"+info.Name)
			if err != nil {
				return nil, err
			}
			files[info.Name] = found{data, info.Unfinished}
		}
	}
	return files, nil
}

// restore undoes the rival's rm, and reports whether all of it should now be back.
// A pause of a minute makes two removals of one rm. The restore of the later one must then tell of the earlier.
func (j *job) restore(c *client.Client) bool {
	paused := j.rivalReturn-j.rivalCall >= time.Minute && j.longestPause(c) >= time.Minute
	got, err := c.RestorePath(j.ctx, j.dir, client.RestoreOptions{})
	if err != nil || !paused || got.Older.Items == 0 {
		return err == nil
	}
	j.count("removals that a pause cut in two")
	_, err = c.RestorePath(j.ctx, j.dir, client.RestoreOptions{})
	return classify(err) != nothing && classify(err) != unknown
}

// longestPause is the longest time between two items that have gone from the job's directory to the trash.
func (j *job) longestPause(c *client.Client) (longest time.Duration) {
	var last time.Duration
	for item, err := range c.ListTrash(j.ctx, client.TrashOptions{Path: j.dir}) {
		if j.unexpected(err, "listing the trash of "+j.dir) {
			break
		}
		at := time.Duration(item.TimeMs) * time.Millisecond
		longest, last = max(longest, at-cmp.Or(last, at)), at
	}
	return longest
}

func (j *job) judge(rng *rand.Rand) {
	c := j.client(rng)
	right := true
	broken := func(promise, format string, args ...any) {
		right = false
		j.violation(promise, "%s. The job %v", fmt.Sprintf(format, args...), j)
	}
	mountHarmed := j.m.harmed.since(j.began.Add(j.started - aftermath))
	rivalDone := j.rivalCall > 0 && j.rivalErr == nil
	rivalMayHave := j.rivalCall > 0 && (rivalDone || classify(j.rivalErr) == unknown)
	takes := j.rival.removes || j.rival.replaces
	toldStale := j.code != 0 && takes && rivalMayHave && strings.HasSuffix(strings.ToLower(j.said), syscall.ESTALE.Error()) && (j.way.name == "tee" || strings.HasPrefix(j.said, "close: "))
	succeeded := j.code == 0 && (j.way.checksClose || !j.mountDied) || toldStale
	forestalled := j.rival.name == moveOfDirectory && rivalMayHave && j.rivalCall < j.missed
	hindered := takes || forestalled || j.troubled(j.started)
	if !succeeded && !hindered && j.ended-j.started < 20*time.Second && j.m.timeout > impatient {
		broken("P6 a job fails though nothing is amiss", "It should have succeeded")
	}
	if j.rival.polite && rivalDone && j.opened > 0 && j.opened < j.rivalCall && j.rivalReturn < j.closing && !mountHarmed && j.m.timeout > impatient {
		broken("P39 an open file was taken without --force", "It had a live writer at %.2f", j.opened.Seconds())
	}
	displaced := j.rival.empties && rivalDone && j.opened > 0 && j.opened < j.rivalCall && j.rivalReturn < j.closing
	if displaced && j.code == 0 && j.way.checksClose && !j.troubled(j.started) {
		broken("P40 a job is not told that its output was replaced", "Its close should have given ESTALE")
	}
	if j.replaced > 0 && !j.mayHaveReplaced(j.replaced) {
		broken("P9 a job's output has another file's bytes", "They were read at %.2f", j.replaced.Seconds())
	}

	spooled := len(j.m.kept(j.root)) > 0 // The mount may make such a save just after the files have been gathered.
	restored, looked := false, time.Now()
	if strings.HasPrefix(j.rival.name, "rm -r") && rivalDone && j.ended-j.rivalReturn < 50*time.Second {
		restored = j.restore(c)
	}
	files, err := j.gather(c)
	if err == nil && spooled && len(j.m.kept(j.root)) == 0 { // A record that has gone excuses nothing.
		j.count("jobs whose kept save went while they were judged")
		spooled = false
		files, err = j.gather(c)
	}
	if j.now()-j.started >= j.options.trash-2*time.Second || classify(err) == nothing && j.troubled(j.started) {
		j.count("jobs that outlasted the trash")
		return
	} else if j.unexpected(err, "gathering what is left of "+j.root) {
		return
	}
	var left string
	for _, name := range slices.Sorted(maps.Keys(files)) {
		f := files[name]
		left += fmt.Sprintf(" %s (%d bytes%s)", name, len(f.data), map[bool]string{true: ", unfinished"}[f.unfinished])
		if !f.unfinished && j.isPart(f.data) && !strings.HasPrefix(name, "trashed-") && !j.gaveUp() {
			j.parts = append(j.parts, part{len(f.data), 0, "left as " + name})
		}
	}
	j.note("%s has left:%s", j.root, left)
	for name, f := range files {
		if j.isStray(name, f.data) {
			broken("P9 a job's output has another file's bytes", "%s. Left are%s", name, left)
		}
		if strings.HasPrefix(name, "trashed-") && !f.unfinished && len(f.data) > 0 && j.isPart(f.data) && !j.gaveUp() && !(j.way.name == "append" && j.rival.replaces) {
			broken("P37 a part is in the trash as a whole file", "%s. Left are%s", name, left)
		}
	}
	j.judgeParts(broken, left)

	holder := func(data []byte, exactly bool) (best string) {
		for name, f := range files {
			if bytes.Equal(f.data, data) || !exactly && bytes.Contains(f.data, data) {
				if best == "" || files[best].unfinished || name == "run/out" && !f.unfinished {
					best = name
				}
			}
		}
		return best
	}
	if j.rival.replaces && rivalDone && holder(blob(j.other), false) == "" {
		broken("P24 the file that replaced an open one is lost", "Left are%s", left)
	}
	name := holder(j.whole, true)
	inPieces := j.way.name == "append" && j.rival.replaces // appends go on to the new file
	for i := range j.pieces {
		inPieces = inPieces && holder(piece(j.whole, i, j.pieces), false) != ""
	}
	spooled = spooled || len(j.m.kept(j.root)) > 0
	away := j.m.away.since(looked)                                        // A mount that is dead or out of reach cannot be asked.
	outlasted := j.ended-j.started >= j.history && j.rival.name != "none" // a version that the mount still needed may have expired
	fenced := mountHarmed && j.m != j.mounts[0]                           // a mount that has lost a lock fails every change
	timedOut := j.ended-j.closing >= j.m.timeout
	switch {
	case !succeeded:
		j.count("jobs that failed")
	case name == "" && inPieces:
		j.count("jobs that succeeded")
	case name == "" && spooled && j.code == 0 && !j.way.checksClose || name == "" && toldStale && spooled:
		if j.count("jobs whose unchecked close failed"); !mountHarmed && j.m.timeout > impatient && !outlasted {
			broken("P40 a job's output is only in the spool", "Left are%s", left)
		}
	case name == "" && rivalMayHave && (j.rivalReturn > j.closing || !rivalDone):
		broken("P40 a job's output is lost to a request that was sent while it was open", "Left are%s", left)
	case name == "":
		broken("P40 a job's output is lost", "Left are%s", left)
	case files[name].unfinished && j.rival.name == rewrite && !rivalDone, files[name].unfinished && (outlasted || (spooled || timedOut || fenced) && (!j.way.checksClose || toldStale)):
		j.count("jobs whose unchecked close failed")
	case files[name].unfinished && away:
		j.count("jobs whose mount could not be asked")
		if !strings.HasPrefix(name, "trashed-") {
			j.fork(rng, func(*rand.Rand) { j.awaitFinish(c, j.root+"/"+name) })
		}
	case files[name].unfinished && !strings.HasPrefix(name, "trashed-"):
		broken("P38 a whole output stays unfinished", "Left are%s", left)
	case restored && name != "run/out" && !timedOut:
		broken("P25 trash restore does not bring a job's whole output back", "Left are%s", left)
	case !takes && strings.HasPrefix(name, "trashed-"):
		broken("P49 a job's output went to the trash, though nobody removed it", "Left are%s", left)
	default:
		j.count("jobs that succeeded")
		if right && rng.IntN(8) == 0 {
			j.mu.Lock()
			defer j.mu.Unlock()
			j.kept[j.root+"/"+name] = j.id
			return
		}
	}
	if right { // its chunks become garbage
		_, _ = c.RemoveAll(j.ctx, j.root, client.Guarded{Force: true})
	}
}

// awaitFinish is for an output that was unfinished while its mount was out of reach.
// Unless that mount dies, the file must be whole once the faults are over.
func (j *job) awaitFinish(c *client.Client, path string) {
	within(2*time.Minute, func() bool {
		sleep(1)
		call := j.now()
		info, err := c.Stat(j.ctx, path)
		switch {
		case err == nil && !info.Unfinished:
			j.count("jobs that were finished when their mount was back")
		case j.m.diedSince(j.life):
		case err != nil || j.troubled(call):
			return false
		default:
			j.violation("P38 a whole output stays unfinished", "Its mount is back. The job %v", j)
		}
		return true
	})
}

// gaveUp reports whether the job itself closed a short output, after a write had failed.
func (j *job) gaveUp() bool {
	return j.code != 0 && !j.mountDied && !strings.Contains(j.said, "close: ")
}

func (j *job) judgeParts(broken func(promise, format string, args ...any), left string) {
	early := 0 // the most that can have been written in the first 0.7 s
	for i := 0; i < j.pieces && time.Duration(i)*j.pause < 700*time.Millisecond; i++ {
		early += len(piece(j.whole, i, j.pieces))
	}
	told := map[string]bool{}
	for _, p := range j.parts {
		promise := "P37 a part passes for the whole"
		if j.gaveUp() && (p.when > j.closing || j.way.name == "tee") || j.way.name == "append" && j.rival.replaces && p.when == 0 {
			continue
		} else if j.way.name == "fsync" && p.size > early {
			promise += ", after a later fsync"
		} else if strings.HasSuffix(j.rival.name, "on its mount") && (!j.way.closesEarly || p.size > early) {
			promise += ", when its own mount removes it"
		} else if j.way.closesEarly && p.size <= early {
			promise += ", after a close or sync in the first 0.7 s"
		}
		if p.when == 0 {
			promise = strings.Replace(promise, "passes for the whole", "is left for good as a whole file", 1)
		}
		if !told[promise] {
			told[promise] = true
			broken(promise, "%d bytes, %s at %.2f. Left are%s", p.size, p.where, p.when.Seconds(), left)
		}
	}
}

func (w *jobs) audit(ctx context.Context, cold *client.Client) {
	parallel(slices.Collect(maps.Keys(w.kept)), 8, func(path string) {
		if data, _, err := cold.WithUnfinished().ReadFile(ctx, path); err != nil || !bytes.Equal(data, blob(w.kept[path])) {
			w.violation("P1 a saved file does not read back", "%s: %v", path, err)
		}
	})
}
