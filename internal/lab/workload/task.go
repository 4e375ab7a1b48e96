package workload

import (
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	minTaskFiles = 8
	maxTaskFiles = 40 // no more than the bits of a word: see shown
	taskDepth    = 6  // below its run, which puts its files at depth 12
	draftSuffix  = ".tmp"
)

var (
	stages     = [...]string{"align", "dedup", "call"}
	extensions = [...]string{".bam", ".bai", ".vcf.gz", ".json"}
)

// task is a directory that one worker fills, a file at a time.
type task struct {
	run       *run
	key       uint64
	dir       string // below the run, with a leading slash
	preloaded bool   // and so without renames or uploads
	via       Via
	made      record
	files     []file
	done      atomic.Int32 // this many files have their final names

	filler Mount       // Its files are written through this one, unless it is nil.
	begun  []time.Time // With a filler, this is when each file's create began. Only the audit reads it.
}

// file is all that is remembered of one.
type file struct{ created, published record }

func newTask(r *run, n int) *task {
	key := derive(r.key, uint64(n))
	dir := append(make([]byte, 0, 64), "/samples/HG"...)
	dir = appendHex(dir, derive(^r.key, uint64(n/192)), 5)
	dir = append(append(append(dir, '/'), stages[n%len(stages)]...), "/work/"...)
	dir = append(appendHex(dir, key>>60, 2), '/')
	dir = strconv.AppendInt(append(appendHex(dir, key, 12), '-'), int64(n), 10)
	files := minTaskFiles + key>>32%(maxTaskFiles-minTaskFiles+1)
	return &task{run: r, key: key, dir: string(dir), via: r.project.via, files: make([]file, files)}
}

// drafted reports whether file i is written under a draft name, and published by rename. S3 has no rename.
func (t *task) drafted(i int) bool {
	return !t.preloaded && t.via != ViaS3 && derive(^t.key, uint64(i))%6 == 0
}

func (t *task) body(i int) body {
	b := newBody(derive(t.key, uint64(i)))
	if t.preloaded && b.kind == uploaded {
		b.kind = referred
	}
	if t.via != ViaSDK && b.kind == referred {
		b.kind = inline
	}
	return b
}

// attached is when file i got its draft or its final name.
func (t *task) attached(i int, draft bool) event {
	if !draft && t.drafted(i) {
		return t.files[i].published.get()
	}
	return t.files[i].created.get()
}

// path names file i, in the run that is at root.
func (t *task) path(root string, i int, draft bool) string {
	key := derive(t.key, uint64(i))
	b := append(make([]byte, 0, 256), root...)
	b = append(append(b, t.dir...), '/')
	b = strconv.AppendInt(append(appendHex(b, key>>16, 8), '-'), int64(i), 10)
	b = append(b, extensions[key>>14%uint64(len(extensions))]...)
	if draft {
		b = append(b, draftSuffix...)
	}
	return string(b)
}

// number finds the decimal number after the last dash of a path. Every made-up
// name ends in its number, from which the whole path can be derived again.
func number(path string) (uint64, bool) {
	digits, _, _ := strings.Cut(path[strings.LastIndexByte(path, '-')+1:], ".")
	n, err := strconv.ParseUint(digits, 10, 64)
	return n, err == nil
}
