//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coppicefs/coppice/client"
)

// span is the jobs and locks that are under way across one disaster.
type span struct {
	*run
	root    string
	ctx     context.Context
	cancel  func()
	c       *client.Client
	e       *endpoint
	mounts  []*mount // The first has the open files, and each other one's locks.
	lockers map[string]*hand
	jobs    []*spanJob
	locks   []*descriptor
}

// spanJob writes a file in three parts, and stops at its first error.
type spanJob struct {
	sink
	path    string
	parts   [3][]byte
	written int
	err     error
}

// sink is a file that is being written by some route.
type sink struct {
	write func([]byte) error // It saves the bytes, if the route can.
	close func() error
}

const spanTimeout = 40 * time.Second

func (r *run) newSpan(root string) *span {
	s := &span{run: r, root: root, c: r.dial(), e: r.newEndpoint("s3-"+root[1:], spanTimeout)}
	s.ctx, s.cancel = context.WithCancel(r.ctx)
	s.lockers = map[string]*hand{}
	s.newMount()
	must(s.c.Put(s.ctx, root+"/anchor", nil, client.PutOptions{Parents: true}))
	for _, when := range []string{"early", "late"} { // No job is to fail merely because its directory is undone.
		must(s.c.Put(s.ctx, root+"/lock-"+when, nil, client.PutOptions{}))
		s.lockers[when] = s.newHand(s.newMount())
		anchor := must(s.lockers[when].open(root+"/anchor", syscall.O_RDONLY))
		check(anchor.call("flock", syscall.LOCK_SH)) // So the mount's lease outlives a lock that is undone.
		for _, route := range s.routes() {
			must(s.c.Mkdir(s.ctx, root+"/"+when+"-"+route.name, client.MkdirOptions{}))
		}
	}
	return s
}

func (s *span) newMount() *mount {
	m := s.attach(&mount{timeout: spanTimeout, token: s.token}, fmt.Sprint("mount-", s.root[1:], "-", len(s.mounts)))
	s.mounts = append(s.mounts, m)
	return m
}

type spanRoute struct {
	name string
	size int // This is the length of each part.
	open func(path string) sink
}

func (s *span) routes() []spanRoute {
	onMount := func(flags int) func(string) sink {
		return func(path string) sink { return s.openFile(path, flags) }
	}
	routes := []spanRoute{
		{"small", 100, onMount(0)}, {"large", 300_000, onMount(0)}, {"log", 100, onMount(syscall.O_APPEND)},
		{"stream", 9 << 20, s.openStream}, {"multipart", 5 << 20, s.openMultipart},
	}
	if os.Getuid() != 0 {
		s.say("NOT RUN: a task needs root")
		return routes
	}
	return append(routes, spanRoute{"task", 9 << 20, s.openTask})
}

// begin starts a job by every route, and takes a lock.
func (s *span) begin(when string) {
	for _, route := range s.routes() {
		file := s.root + "/" + when + "-" + route.name + "/out"
		j := &spanJob{path: file, sink: route.open(file)}
		for i := range j.parts {
			j.parts[i] = blob(newBlob(s.rng, route.size))
		}
		s.jobs = append(s.jobs, j)
	}
	locked := must(s.lockers[when].open(s.root+"/lock-"+when, syscall.O_RDWR))
	check(locked.call("flock", syscall.LOCK_EX))
	s.locks = append(s.locks, locked)
}

func (s *span) openFile(path string, flags int) sink {
	f := must(s.newHand(s.mounts[0]).open(path, syscall.O_WRONLY|syscall.O_CREAT|flags))
	return sink{
		write: func(data []byte) error { return firstOf(f.write("write", data, 0), f.call("fsync", 0)) },
		close: func() error { return f.call("close", 0) },
	}
}

func (s *span) openStream(path string) sink {
	from, to := io.Pipe()
	result := make(chan error, 1)
	go func() {
		_, err := s.c.PutFrom(s.ctx, path, from, client.PutOptions{})
		from.CloseWithError(err)
		result <- err
	}()
	return sink{
		write: func(data []byte) error { return second(to.Write(data)) },
		close: func() error { return firstOf(to.Close(), <-result) },
	}
}

func (s *span) openMultipart(path string) sink {
	bucket, key := object(path)
	id := must(s.e.CreateMultipartUpload(s.ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})).UploadId
	var sent types.CompletedMultipartUpload
	var failure error
	return sink{
		write: func(data []byte) error {
			number := new(int32(len(sent.Parts) + 1))
			part, err := s.e.UploadPart(s.ctx, &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: id, PartNumber: number, Body: bytes.NewReader(data)})
			if err != nil {
				failure = err
				return err
			}
			sent.Parts = append(sent.Parts, types.CompletedPart{ETag: part.ETag, PartNumber: number})
			return nil
		},
		close: func() error {
			if failure != nil {
				return failure
			}
			return second(s.e.CompleteMultipartUpload(s.ctx, &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: key, UploadId: id, MultipartUpload: &sent}))
		},
	}
}

func (s *span) taskSpool() string { return s.dir + s.root + "-tasks" }

func (s *span) openTask(file string) sink {
	cmd := command(s.ctx, s.env(), self, "apart", s.dir+"/no-mounts", binary, "run", "--spool", s.taskSpool(),
		"--timeout", spanTimeout.String(), path.Dir(file), "--", "sh", "-c", `cat >"$0"`, path.Base(file))
	var said bytes.Buffer
	cmd.Stderr = &said
	cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWNS
	to := must(cmd.StdinPipe())
	check(cmd.Start())
	return sink{
		write: func(data []byte) error { return second(to.Write(data)) },
		close: func() error {
			if err := firstOf(to.Close(), cmd.Wait()); err != nil {
				return &exitError{cmd.ProcessState.ExitCode(), brief(said.String())}
			}
			return nil
		},
	}
}

// step has each job write a part, if that is its next.
func (s *span) step(part int) {
	parallel(s.jobs, len(s.jobs), func(j *spanJob) {
		if j.written == part && j.err == nil {
			j.err = j.write(j.parts[part])
			j.written++
		}
		if part < len(j.parts)-1 {
			s.unexpected(j.err, "writing "+j.path+" before the disaster")
		}
	})
}

// finish lets every job go on to its end. Then it does what the manual advises for those that have failed.
func (s *span) finish(d disaster) {
	defer time.AfterFunc(2*spanTimeout, s.cancel).Stop()
	s.step(2)
	parallel(s.jobs, len(s.jobs), func(j *spanJob) { j.err = firstOf(j.err, j.close()) })
	c := s.dial()
	defer c.Close()
	parallel(s.locks, len(s.locks), func(holder *descriptor) { s.contend(c, holder, d) })
	s.judge(d)

	s.cancel()
	s.c.Close()
	s.e.kill()
	files := s.mounts[0]
	files.crash()
	files.start()
	for _, kept := range files.kept(s.root) {
		out, code := s.cli("resave", kept)
		s.note("resave %s: exit %d: %s", kept, code, brief(out))
	}
	each(s.mounts, (*mount).clear)
	for _, work := range must(filepath.Glob(s.taskSpool() + "/task-*")) {
		out, code := s.cli("run", "--spool", s.taskSpool(), "--publish", work)
		s.note("publish %s: exit %d: %s", work, code, brief(out))
	}
}

// contend has a rival try for a lock, and then its former holder write under it.
func (s *span) contend(c *client.Client, holder *descriptor, d disaster) {
	ctx, rival := s.run.ctx, c.NewLock(client.Flock)
	defer func() { _ = rival.Close(ctx) }()
	taken := rival.Acquire(ctx, holder.path, client.LockOptions{})
	wrote := firstOf(holder.write("pwrite", []byte("holder"), 0), holder.call("fsync", 0))
	data, _, err := c.WithUnfinished().ReadFile(ctx, holder.path)
	s.note("after %s, a rival's lock of %s: %v; its holder's write: %v", d.name, holder.path, taken, wrote)
	if !s.unexpected(err, "reading "+holder.path) && taken == nil && (wrote == nil || len(data) > 0) {
		s.violation("P32 two hold one lock", "%s, after %s", holder.path, d.name)
	}
}

// judge wants each file whole if its job saw no error, and otherwise whole, unfinished or absent.
func (s *span) judge(d disaster) {
	c := s.dial()
	defer c.Close()
	failed := 0
	for _, j := range s.jobs {
		data, _, err := c.ReadFile(s.run.ctx, j.path)
		s.note("after %s, the job of %s: %v; a read: %d bytes, %v", d.name, j.path, j.err, len(data), err)
		switch {
		case err == nil && !bytes.Equal(data, slices.Concat(j.parts[:]...)):
			s.violation("P37 a part passes for the whole", "%s, after %s: see %s", j.path, d.name, s.evidence(j.path, data))
		case err != nil && j.err == nil:
			s.violation("P1 a saved file does not read back", "%s, after %s: %v", j.path, d.name, err)
		case !client.Absent(err) && !errors.Is(err, client.ErrUnfinished):
			s.unexpected(err, "reading "+j.path)
		}
		if j.err != nil {
			failed++
		}
	}
	s.say("after %s, %d of %d jobs have failed", d.name, failed, len(s.jobs))
}
