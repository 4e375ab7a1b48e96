//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
)

// mistakes are what operators and stores do, at or beyond the edge of the assumptions. Each is small, and
// reports a hole if acknowledged data is lost without a warning, or service does not return.
var mistakes = []scenario{
	{"wrong-bucket", options{idle: true, store: "calm"}, wrongBucket},
	{"thin-link", options{idle: true, history: time.Hour}, thinLink},
	{"full-bucket", options{idle: true, store: "calm", history: 2 * time.Second, trash: 2 * time.Second, flags: []string{"--bucket-reserve=8MiB"}}, fullBucket},
	{"recover-alive", options{idle: true, store: "calm", history: 2 * time.Second}, recoverAlive},
	{"recover-lag", options{idle: true, store: "calm"}, recoverLag},
	{"wrong-year", options{idle: true, store: "calm", clocks: true, history: 24 * time.Hour, trash: 168 * time.Hour, flags: []string{"--gc-every=2s"}}, wrongYear},
	{"damage", options{idle: true, store: "calm", history: time.Hour, trash: time.Hour, flags: []string{"--gc-every=-1s"}}, damage},
	{"repair", options{idle: true, store: "calm", history: 2 * time.Second, flags: []string{"--gc-every=-1s"}}, repair},
	{"discard", options{idle: true, store: "calm", history: time.Hour, flags: []string{"--gc-every=-1s"}}, discard},
	{"formats", options{idle: true, store: "calm"}, formats},
	{"references", options{idle: true, store: "calm", history: 2 * time.Second, trash: 2 * time.Second}, references},
	{"mount-rights", options{idle: true, store: "calm"}, mountRights},
	{"private-successors", options{idle: true, store: "calm"}, privateSuccessors},
	{"split-appends", options{idle: true, store: "calm"}, splitAppends},
	{"replaced-appenders", options{idle: true, store: "calm", history: time.Hour, trash: time.Hour}, replacedAppenders},
	{"moved-writers", options{idle: true, store: "calm", history: time.Hour, trash: time.Hour}, movedWriters},
	{"spares", options{idle: true, store: "calm", history: time.Hour, trash: time.Hour, flags: []string{"--gc-every=-1s"}}, spares},
	{"deep", options{idle: true}, deep},
	{"sleeper", options{idle: true, store: "calm", history: 2 * time.Second, trash: 2 * time.Second}, sleeper},
}

func closeClient(c *client.Client) { c.Close() }

// lead restarts committers until s is one.
func (c *cluster) lead(s *server) {
	for range 30 {
		committer, _ := c.roles()
		if committer == s {
			return
		}
		committer.signal(syscall.SIGTERM)
		committer.start()
		c.mustCLI("status", "--wait", "1m")
	}
	panic("it never became the committer")
}

// wrongBucket restarts one server of three with a typo in --store.
func wrongBucket(r *run) {
	r.found()
	r.mustCLI("put", "-", "/before")
	_, others := r.roles()
	odd := others[0]
	odd.signal(syscall.SIGTERM)
	odd.prefix = "tere"
	odd.start()
	if out, code := r.cli("status", "--wait", "30s"); code != 0 {
		r.say("status notices: %s", brief(out))
		return
	}
	r.lead(odd)
	if _, code := r.cli("put", "-", "/after"); code != 0 {
		return
	}
	sleep(10)
	r.say("the server with the typo commits, and status says: %s", r.advice())
	out, code := r.cli("fsck", "--patience", "2s")
	r.say("fsck exits %d: %s", code, brief(out))
	odd.prefix = "tree"
	each(r.peers, (*server).kill)
	each(r.peers, (*server).start)
	if out, code := r.cli("cat", "--timeout", "60s", "/after"); code != 0 {
		r.hole("one server with a typo in --store passed `status --wait` and acknowledged writes into another prefix; after a restart of all, with the typo mended, cat exits %d", code)
		r.say("%s. Status: %s", brief(out), r.advice())
	}
}

// thinLink sends a burst of small files, 96 MiB, through a link of 100 Mbit/s that should carry both copies of
// their commits in 16 s.
func thinLink(r *run) {
	link := r.net.thinLink(r.store.listen, 12_500_000)
	each(r.peers, func(s *server) { s.endpoint = link })
	r.found()
	c := r.dial()
	defer c.Close()
	ctx, cancel := context.WithTimeout(r.ctx, 2*time.Minute)
	defer cancel()
	var saved, probes atomic.Int32
	go func() {
		for sleep(2); ctx.Err() == nil; sleep(1) {
			if r.serves(10 * time.Second) {
				probes.Add(1)
			}
		}
	}()
	files, from := make([]int, 2000), r.now()
	for i := range files {
		files[i] = i
	}
	parallel(files, len(files), func(i int) {
		name := fmt.Sprint("/f", i)
		if _, err := c.Fork().Put(ctx, name, content(node{ID: name, Size: 48 << 10}), client.PutOptions{}); err == nil {
			saved.Add(1)
		}
	})
	took := (r.now() - from).Seconds()
	r.say("%d of %d files were saved in %.0fs; a bystander's mkdir succeeded %d times", saved.Load(), len(files), took, probes.Load())
	atFullRate := float64(2*len(files)*48<<10) / 12_500_000
	if int(saved.Load()) < len(files) || took > atFullRate/0.7 {
		r.hole("2,000 workers each put one 48 KiB file over 100 Mbit/s: %d saved in %.0f s, under 70%% of the link's rate", saved.Load(), took)
		r.say("status: %s", r.advice())
		from = r.now()
		r.say("once they have given up, it serves: %v, after %.0fs", r.serves(2*time.Minute), (r.now() - from).Seconds())
	}
	// The bound allows for two copies, so it would be twice too loose for a committer that sent one.
	sleep(12) // The store may hide an object for 10 s.
	ofEpoch := func(key string) bool { return strings.HasSuffix(key, "-record") }
	single := slices.DeleteFunc(r.store.keys("tree/log/"), ofEpoch)
	if !within(time.Minute, func() bool {
		twins := r.store.twins("tree/log/")
		paired := func(key string) bool { return slices.Contains(twins, strings.TrimSuffix(key, "-spare")) }
		single = slices.DeleteFunc(single, paired)
		return len(single) == 0
	}) {
		r.violation("P73 a thin link leaves commits with one copy", "%s", brief(fmt.Sprint(single)))
	}
}

// fullBucket fills the store with what is then garbage, or could be deleted.
func fullBucket(r *run) {
	r.store.set("capacity", 48<<20)
	r.found()
	sleep(12) // for the reserve to be stored
	c := r.dial()
	defer c.Close()
	r.mustCLI("mkdir", "/junk")
	put := func(name string, size uint64) bool {
		ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
		defer cancel()
		_, err := c.Put(ctx, name, content(node{ID: name, Size: size}), client.PutOptions{})
		return err == nil
	}
	for _, size := range []uint64{1 << 20, 100} {
		for i := 0; i < 5000 && put(fmt.Sprint("/junk/", size, "-", i), size); i++ {
		}
	}
	_, rm := r.cli("rm", "-r", "--force", "--timeout", "30s", "/junk")
	sleep(10)
	out, gc := r.cli("gc", "--timeout", "60s")
	if !r.serves(6 * time.Minute) {
		r.hole("a full bucket cannot be emptied: rm -r exits %d, and gc %d", rm, gc)
		r.say("gc: %s. Status: %s", brief(out), r.advice())
		_, ls := r.cli("ls", "/junk")
		r.store.set("capacity", 96<<20)
		from := r.now()
		r.say("ls exits %d; with more room it serves: %v, after %.1fs", ls, r.serves(time.Minute), (r.now() - from).Seconds())
	}
	if out, code := r.cli("fsck", "--data"); code != 0 {
		r.violation("P22 fsck fails", "exit %d: %s", code, brief(out))
	}
}

// recoverAlive runs recover on new machines while the old ones are only out of sight, and then come back.
func recoverAlive(r *run) {
	r.found()
	r.mustCLI("put", "-", "/before")
	sleep(8)
	each(r.peers, (*server).pause)
	next := r.another(r.dir+"/next", r.options, r.store)
	check(exec.Command("cp", "-a", r.dir+"/keys", next.dir).Run())
	next.token = r.token
	each(next.peers, (*server).start)
	if out, code := next.recover("--settle", "5s"); code != 0 {
		r.say("recover refuses: %s", brief(out))
		return
	}
	next.mustCLI("put", "-", "/new")
	next.mustCLI("version", "create", "paper")
	each(r.peers, (*server).resume)
	for range 20 { // time for the old one to see the recovery, or to collect
		r.serves(time.Second)
		sleep(1)
	}
	_, old := r.cli("put", "--timeout", "10s", "-", "/old")
	r.say("the old says: %s The new says: %s", r.advice(), next.advice())
	each(next.peers, (*server).kill)
	each(next.peers, (*server).start)
	_, code := next.cli("cat", "--timeout", "40s", "--at", "paper", "/new")
	if old == 0 || code != 0 {
		r.hole("recover does not fence the old register: 20 s later a put to it exits %d, and the new one's named version reads with exit %d", old, code)
	}
}

// recoverLag runs recover with its defaults on a store whose listing omits the last commits, though a GET shows them.
func recoverLag(r *run) {
	r.found()
	r.mustCLI("put", "-", "/before")
	sleep(6)
	r.store.set("list_lag", time.Hour)
	r.mustCLI("put", "-", "/after")
	if r.ack == "replicated" {
		r.mustCLI("ack", "--wait")
	}
	r.loseDisks(0)
	out, code := r.recover()
	r.say("recover exits %d: %s", code, brief(out))
	if _, cat := r.cli("cat", "/after"); code == 0 && cat != 0 {
		_, fsck := r.cli("fsck")
		r.hole("with a listing that lags beyond --settle, recover exits 0 without an acknowledged file (cat exits %d), and fsck exits %d", cat, fsck)
	}
}

// wrongYear lets the committer's clock be a year ahead for one write.
func wrongYear(r *run) {
	r.found()
	r.mustCLI("mkdir", "/run")
	r.mustCLI("mkdir", "/other")
	r.mustCLI("rm", "-r", "/other")
	trashed := r.mustCLI("trash", "list", "--json") != ""
	c := r.dial()
	defer c.Close()
	sleep(6)
	committer, _ := r.roles()
	committer.setClock(365 * 24 * time.Hour)
	sleep(0.2)
	r.mustCLI("mkdir", "/during")
	committer.setClock(0)
	sleep(15)
	each(r.peers, (*server).kill)
	each(r.peers, (*server).start)
	r.mustCLI("put", "-", "/later")
	r.mustCLI("mv", "/later", "/run/later")
	sleep(65)
	ahead := time.Until(must(c.Stat(r.ctx, "/run/later")).ModTime())
	emptied := trashed && r.mustCLI("trash", "list", "--json") == ""
	out, rm := r.cli("rm", "-r", "/run")
	if emptied || ahead > time.Hour {
		r.hole("after one write under a wrong clock, and a restart of all: new files are dated %.0f days ahead, the week's trash is gone: %v, `rm -r` 65 s after a move exits %d", ahead.Hours()/24, emptied, rm)
		r.say("rm: %s. Status: %s", brief(out), r.advice())
	}
}

// deep makes a chain of a million directories, by cloning a chain into its own end. Everything must go on working.
func deep(r *run) {
	r.found()
	c := r.dial()
	defer c.Close()
	end := strings.Repeat("/d", 4000)
	must(c.Mkdir(r.ctx, end, client.MkdirOptions{Parents: true}))
	for range 3 {
		must(c.Copy(r.ctx, "/d", end+"/d", client.CopyOptions{}))
		end += end
	}
	must(c.Copy(r.ctx, "/d", "/top", client.CopyOptions{}))
	for range 31 {
		must(c.Begin().Copy("/d", "/next", client.CopyOptions{}).Move("/top", "/next"+end[2:]+"/d", client.MoveOptions{}).Move("/next", "/top", client.MoveOptions{}).Commit(r.ctx))
	}
	r.say("%s", r.mustCLI("du", "/top"))
	sleep(20)
	each(r.peers, (*server).kill)
	each(r.peers, (*server).start)
	must(c.Mkdir(r.ctx, "/after", client.MkdirOptions{}))
	sleep(15)
	for _, args := range [][]string{{"gc"}, {"fsck"}, {"backup", "s3://coppice/vault", "--store-endpoint", "http://" + r.store.addr}, {"mkdir", "/last"}} {
		from := r.now()
		out, code := r.cli(append(args, "--timeout", "150s")...)
		if r.say("%v exits %d after %.0fs", args, code, (r.now() - from).Seconds()); code != 0 {
			r.hole("after a chain of a million directories, %s exits %d", args[0], code)
			r.say("%s", brief(strings.ReplaceAll(out, "/d/d", "")))
		}
	}
}

// sleeper stops an upload and a download for longer than their leases, while their file is deleted and collected.
func sleeper(r *run) {
	r.found()
	local, want := r.dir+"/local", content(node{ID: "sleeper", Size: 160 << 20})
	check(os.WriteFile(local, want, 0o644))
	r.mustCLI("put", local, "/down")
	undo := r.store.set("bytes_per_second", 1<<20)
	var cmds []*exec.Cmd
	for _, args := range [][]string{{"put", local, "/up"}, {"get", "/down", local + ".got"}} {
		cmd := command(r.ctx, r.env(), append([]string{binary}, args...)...)
		check(cmd.Start())
		cmds = append(cmds, cmd)
	}
	sleep(10)
	each(cmds, func(c *exec.Cmd) { _ = c.Process.Signal(syscall.SIGSTOP) })
	undo()
	r.mustCLI("rm", "/down")
	for range 14 {
		r.serves(time.Second)
		sleep(10)
	}
	r.mustCLI("gc")
	from := r.now()
	each(cmds, func(c *exec.Cmd) { _ = c.Process.Signal(syscall.SIGCONT) })
	each(cmds, func(c *exec.Cmd) {
		defer time.AfterFunc(3*time.Minute, func() { _ = c.Process.Kill() }).Stop()
		_ = c.Wait()
	})
	put, get := cmds[0].ProcessState.ExitCode(), cmds[1].ProcessState.ExitCode()
	got, err := os.ReadFile(local + ".got")
	_, stat := r.cli("stat", "/up")
	r.say("%.0fs after waking: put exits %d (stat: %d), get exits %d (%d bytes left behind)", (r.now() - from).Seconds(), put, stat, get, len(got))
	if put != 8 && (put == 0) != (stat == 0) || err == nil && string(got) != string(want) || get != 0 && get != 11 {
		r.violation("P18 a sleeper was misled", "a sleeper was not told the truth")
	}
	if out, code := r.cli("fsck", "--data"); code != 0 {
		r.violation("P22 fsck fails", "exit %d: %s", code, brief(out))
	}
}
