//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/coppicefs/coppice/client"
)

// archive returns the sizes of the first objects with a prefix in the store's computed bucket, by key.
func (s *store) archive(prefix string, pages int) map[string]uint64 {
	sizes, c := map[string]uint64{}, newS3(s.listen, "key:secret")
	in := &s3.ListObjectsV2Input{Bucket: aws.String("archive"), Prefix: &prefix}
	for ; pages > 0; pages-- {
		var page *s3.ListObjectsV2Output
		var err error
		within(time.Minute, func() bool { page, err = c.ListObjectsV2(s.owner.ctx, in); return err == nil })
		check(err)
		for _, o := range page.Contents {
			sizes[*o.Key] = uint64(*o.Size)
		}
		if in.ContinuationToken = page.NextContinuationToken; in.ContinuationToken == nil {
			break
		}
	}
	return sizes
}

// imports cuts an import of 100,000 objects off in one way after another, and runs it again until it ends.
// Each exit code must agree with the tree, and in the end every object is there once.
func imports(r *run) {
	c := r.clients[0]
	project, _, _ := strings.Cut(slices.Min(slices.Collect(maps.Keys(r.store.archive("", 1)))), "/")
	want := map[string]uint64{}
	for key, size := range r.store.archive(project+"/run0", 1000) {
		want[strings.TrimPrefix(key, project)] = size
	}
	cuts := map[string]func(killCommand func()){
		"the command is killed":    func(killCommand func()) { killCommand() },
		"every server is killed":   func(func()) { each(r.peers, (*server).kill); sleep(1); each(r.peers, (*server).start) },
		"the committer is killed":  func(func()) { s, _ := r.roles(); harm(r, s, kill, 2)() },
		"the committer is paused":  func(func()) { s, _ := r.roles(); harm(r, s, pause, 5)() },
		"the committer is cut off": func(func()) { s, _ := r.roles(); harm(r, s, isolate, 5)() },
		"the store is out":         func(func()) { defer r.store.set("outage", true)(); sleep(5) },
		"connections break":        func(func()) { r.net.hangUp(func(_, to *proc) bool { return among(r.servers, to) }) },
	}
	var dirs []string
	for round, what := range slices.Sorted(maps.Keys(cuts)) {
		dir := fmt.Sprint("/imports/", round)
		args := []string{"import", "--settle", "0", "s3://archive/" + project + "/run0*", dir}
		files := func() uint64 {
			usage, err := c.Usage(r.ctx, dir)
			if errors.Is(err, client.ErrNotFound) {
				return 0
			}
			return must(usage, err).Files
		}
		for try, code := 0, -1; code != 0 && files() < uint64(len(want)); try++ {
			before, seen, out := files(), uint64(0), ""
			ctx, killCommand := context.WithTimeout(r.ctx, 3*time.Minute)
			var running sync.WaitGroup
			running.Go(func() {
				cmd := command(ctx, r.env(), append([]string{binary}, args...)...)
				text, _ := cmd.CombinedOutput()
				out, code = brief(string(text)), cmd.ProcessState.ExitCode()
			})
			if try < 2 {
				within(10*time.Second, func() bool { seen = files(); return seen > before })
				sleep(0.2 * r.rng.Float64())
				r.fault("an import runs, and "+what, func() { cuts[what](killCommand) })
			}
			running.Wait()
			killed, after := errors.Is(ctx.Err(), context.Canceled), files()
			killCommand()
			r.say("%s went from %d to %d files; exit %d: %s", dir, before, after, code, out)
			r.count(fmt.Sprint("imports that exit ", code))
			switch {
			case after < seen:
				r.violation("P4 the earlier writes of an import do not stay", "%s had %d files, and has %d", dir, seen, after)
			case code != 0 && code != 8 && !killed || code != 0 && try > 3:
				r.violation("P4 an import that is cut off does not exit 8, or does not go on", "%s: exit %d: %s", dir, code, out)
				code = 0
			}
		}
		dirs = append(dirs, dir)
	}
	r.mustCLI("gc")
	r.fault("every server restarts", r.coldStart)
	each(dirs, func(dir string) { r.compareImport(c, dir, want) })
}

func (r *run) compareImport(c *client.Client, dir string, want map[string]uint64) {
	var mu sync.Mutex
	var total uint64
	got := map[string]uint64{}
	for level := []string{dir}; len(level) > 0; {
		var next []string
		parallel(level, 16, func(parent string) {
			for e, err := range c.List(r.ctx, parent, client.ListOptions{}) {
				if r.unexpected(err, "listing "+parent) {
					return
				}
				mu.Lock()
				if path := parent + "/" + e.Name; e.IsDir() {
					next = append(next, path)
				} else {
					got[strings.TrimPrefix(path, dir)], total = e.GetSize(), total+e.GetSize()
				}
				mu.Unlock()
			}
		})
		level = next
	}
	if !maps.Equal(got, want) {
		r.violation("P1 an import has not each object once", "%s has %d files for %d objects", dir, len(got), len(want))
	}
	if usage := must(c.Usage(r.ctx, dir)); usage.Files != uint64(len(got)) || usage.Bytes != total {
		r.violation("P21 totals are wrong after an import", "%s lists %d files of %d bytes: %v", dir, len(got), total, usage)
	}
}
