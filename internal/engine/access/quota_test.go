package access_test

import (
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

func TestQuotaHoldsOnEveryWayIn(t *testing.T) {
	for name, quota := range map[string]string{"bytes": "bytes=8", "entries": "entries=4"} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t)
			old := l.prepare("mkdir /q/sub -p; mkdir /out/dir -p; put /out/dir/f x; put /out/f x; put /q/gone x; rm /q/gone -trash; "+
				"put /q/a 1234; put /q/b 123; quota /q %s", quota)
			ctx, h, none := l.Context(), l.holder("rwd:/q rwd:/out s3://"), client.PutOptions{}
			l.ok(l.do(h.Client, "put /q/sub/last x")) // to the brim, either way
			full := l.version()
			ways := map[string]error{
				"symlink":             failure(h.Symlink(ctx, "x", "/q/sub/new", none)),
				"upload":              failure(h.Put(ctx, "/q/sub/new", make([]byte, 2*api.MaxInline), none)),
				"reference":           failure(h.PutReference(ctx, "/q/sub/new", &api.Reference{Bucket: "b", Key: "k", Size: 1}, none)),
				"copy from a version": failure(h.Copy(ctx, "/out/dir", "/q/sub/new", client.CopyOptions{From: h.At(old)})),
				"trash":               failure(h.RestoreTrash(ctx, l.trashID("/q/gone"), "")),
			}
			for _, text := range []string{
				"put /q/sub/new x", "mv /out/f /q/sub/new", "mv /out/dir /q/sub/new", "cp /out/dir /q/sub/new", "cp /q/a /q/sub/new",
				"cp /q /q/sub/new", "mv /q/a /out/a; put /q/new x; mv /out/a /q/a",
			} {
				ways[text] = l.do(h.Client, "%s", text)
			}
			for way, err := range ways {
				l.is(way, err, client.ErrOverQuota)
			}
			l.unchanged(full)

			// What adds nothing is let through, and what goes makes room at once.
			l.ok(l.do(h.Client, "mv /q/a /q/sub/a; put /q/b abc -replace"))
			l.ok(l.do(h.Client, "rm /q/sub/last -trash; mv /out/f /q/f"))
		})
	}
}

func TestHolderCannotShedItsQuota(t *testing.T) {
	l := newLab(t)
	before := l.prepare("mkdir /q/sub -p; mkdir /out/free -p")
	l.prepare("quota /q bytes=8")
	h := l.holder("a:/q a:/out")
	for _, text := range []string{
		"quota /q", "quota /q bytes=9", "rm /q -r -force", "mv /q /out/q", "cp /out/free /q -replace -force", "rm /q/sub; mv /out/free /q -replace",
	} {
		l.denied(text, l.do(h.Client, "%s", text))
	}
	l.denied("restore", failure(h.Restore(l.Context(), h.At(before), "/q", client.Guarded{Force: true})))
	l.ok(l.do(h.Client, "quota /q/sub bytes=100"))
	l.is("a wider quota inside", l.do(h.Client, "put /q/sub/f 123456789"), client.ErrOverQuota)

	l.prepare("quota / bytes=8")
	everywhere := l.holder("rwd:/")
	l.denied("restore the root", failure(everywhere.Restore(l.Context(), h.At(before), "/", client.Guarded{Force: true})))
}

func TestQuotaIsExactUnderARace(t *testing.T) {
	const writers, size, room = 300, 10, 101
	l := newLab(t)
	l.prepare("mkdir /q; mkdir /out; put /out/model %s; quota /q bytes=%d", strings.Repeat("x", size), room*size)
	credential := l.credential("rwd:/", 0)
	holders := []holder{l.dial(credential, 0), l.dial(credential, 1), l.dial(credential, 2)}
	ways := []string{"put /q/%d 0123456789", "cp /out/model /q/%d", "cp /out/model /out/%[1]d; mv /out/%[1]d /q/%[1]d"}
	var accepted atomic.Uint64
	var wg sync.WaitGroup
	for i := range writers {
		wg.Go(func() {
			if err := l.do(holders[i%3].Client, ways[i/3%3], i); err == nil {
				accepted.Add(1)
			} else if !errors.Is(err, client.ErrOverQuota) {
				l.Error(err)
			}
		})
	}
	wg.Wait()
	usage, err := l.admin.Usage(l.Context(), "/q")
	if l.ok(err); accepted.Load() != room || usage.Bytes != room*size || usage.Files != room {
		l.Errorf("%d were accepted, and the totals are %+v; want %d", accepted.Load(), usage, room)
	}
}

// A writer may lie about the size of what it uploads or refers to. It then has a file of the size that it was charged for.
func TestAFileGivesNoMoreThanItsQuotaWasCharged(t *testing.T) {
	const charged = 10
	l := newLab(t)
	l.prepare("mkdir /q; quota /q bytes=%d", 2*charged)
	ctx, h := l.Context(), l.holder("rw:/q s3://")
	writeLease, err := h.NewWriteLease(ctx, time.Minute)
	l.ok(err)
	chunk, err := writeLease.UploadChunk(ctx, make([]byte, 1<<20))
	l.ok(err)
	chunk.Size = charged
	l.ok(failure(h.PutChunks(ctx, "/q/upload", writeLease, []*api.Chunk{chunk}, client.PutOptions{})))
	object := &api.Reference{Bucket: fakestore.ArchiveBucket, Key: fakestore.DefaultArchive().Key(7), Size: charged}
	l.ok(failure(h.PutReference(ctx, "/q/reference", object, client.PutOptions{})))

	for _, path := range []string{"/q/upload", "/q/reference"} {
		read := func(offset uint64) []*api.Part {
			request := &api.Request{Request: &api.Request_Read{Read: &api.Read{Path: path, Offset: offset, Length: 1 << 20}}}
			return l.ask(h, request).GetContent().GetParts()
		}
		parts := read(0)
		if len(parts) != 1 || len(read(charged)) != 0 {
			l.Fatalf("%s has the parts %v, and then %v", path, parts, read(charged))
		}
		get := parts[0].GetGet()
		if status, size := l.fetch(get.GetUrl(), get.GetHeader()); status != http.StatusPartialContent || size != charged {
			l.Errorf("%s as signed: status %d, %d bytes", path, status, size)
		}
		for _, header := range []map[string]string{nil, {"Range": "bytes=0-"}, {"Range": "bytes=10-19"}} {
			if status, size := l.fetch(get.GetUrl(), header); status < http.StatusBadRequest {
				l.Errorf("%s with %v: status %d, %d bytes", path, header, status, size)
			}
		}
	}
}
