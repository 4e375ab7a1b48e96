//go:build linux

package mount

import (
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

func TestASmallFileCostsOneCommit(t *testing.T) {
	b := newBench(t)
	m := b.mount(Config{})
	committer := b.cluster.Committer()
	for _, text := range []string{"new", "overwritten"} {
		before := b.cluster.Status(committer).Counters["writes"]
		file := b.open(m.at("f"), os.O_CREATE|os.O_TRUNC, text)
		b.ok(file.Chmod(0o600))
		b.ok(file.Close())
		b.holds("/f", text)
		if n := b.cluster.Status(committer).Counters["writes"] - before; n != 1 {
			t.Fatalf("%s: %d writes", text, n)
		}
	}
}

func TestOnlyAPlainCreateWaitsForClose(t *testing.T) {
	b := newBench(t)
	m, elsewhere := b.mount(Config{}), b.mount(Config{})
	b.ok(os.Mkdir(m.at("d"), 0o755))
	plain := b.open(m.at("d/plain"), os.O_CREATE, "1")
	b.lacks("/d/plain")
	b.lists(m.at("d"), "plain")
	b.shows(m.at("d/plain"), "1")
	b.fails(syscall.Rmdir(m.at("d")), syscall.ENOTEMPTY)
	b.ok(plain.Sync())
	b.holds("/d/plain", "1")

	b.open(m.at("lock"), os.O_CREATE|os.O_EXCL, "")
	_, err := os.OpenFile(elsewhere.at("lock"), os.O_CREATE|os.O_EXCL, 0o644)
	b.fails(err, syscall.EEXIST)
}

func TestContentsAreCloseToOpen(t *testing.T) {
	for _, cache := range []time.Duration{0, time.Hour} {
		t.Run(cache.String(), func(t *testing.T) {
			b := newBench(t)
			m, elsewhere := b.mount(Config{}), b.mount(Config{Cache: cache})
			first, second := noise(200_000), noise(200_001)
			b.write(m.at("f"), first)
			reader, err := os.Open(elsewhere.at("f"))
			b.ok(err)
			defer reader.Close()
			b.write(m.at("f"), second)
			b.shows(elsewhere.at("f"), second)
			b.ok(b.open(m.at("f"), os.O_APPEND, "more").Close())
			b.shows(elsewhere.at("f"), second+"more")
			b.ok(os.Remove(m.at("f")))
			got, err := io.ReadAll(reader)
			b.same("the file that stayed open", got, err, first)
		})
	}
}

// The sizes straddle the inline limit and the chunks, which are sent while the file is still being written.
func TestWritesAndTruncatesMatchALocalFile(t *testing.T) {
	b := newBench(t)
	m, rng := b.mount(Config{}), rand.New(rand.NewPCG(1, 2))
	local := b.open(t.TempDir()+"/f", os.O_CREATE, "")
	data := []byte(noise(chunkSize + 1))
	near := func() int64 {
		return max(0, []int64{0, api.MaxInline, chunkSize, 2 * chunkSize}[rng.IntN(4)]+rng.Int64N(5)-2)
	}
	for round := range 12 {
		m := []mounted{m, b.mount(Config{})}[round%2]
		file := b.open(m.at("f"), os.O_CREATE, "")
		for range 6 {
			offset, part, truncate := near(), data[len(data)-int(min(near(), chunkSize)):], rng.IntN(3) == 0
			for _, f := range []*os.File{local, file} {
				if truncate {
					b.ok(f.Truncate(offset))
				}
				_, err := f.WriteAt(part, offset)
				b.ok(err)
			}
		}
		b.ok(file.Close())
		want, err := os.ReadFile(local.Name())
		b.ok(err)
		b.holds("/f", string(want))
		b.shows(m.at("f"), string(want))
	}
}

func TestAChunkThatWasSentIsSentAgainWhenItChanges(t *testing.T) {
	b := newBench(t)
	m, text := b.mount(Config{}), noise(2*chunkSize+1)
	file := b.open(m.at("f"), os.O_CREATE, text)
	n := m.fs.nodes.beingWritten()[0]
	n.mu.Lock()
	first := n.upload.chunks[0]
	n.mu.Unlock()
	<-first.done
	_, err := file.WriteAt([]byte("header"), 0)
	b.ok(err)
	b.ok(file.Close())
	b.holds("/f", "header"+text[6:])
}

func TestWhatWasJustWrittenIsReadWithoutTheStore(t *testing.T) {
	b := newBench(t)
	m, text := b.mount(Config{}), noise(1<<20)
	b.ok(b.cluster.Store.Control.SetFaults(t.Context(), fakestore.Calm().WithHidden(time.Hour)))
	b.write(m.at("f.tmp"), text)
	b.ok(os.Rename(m.at("f.tmp"), m.at("f")))
	got := make([]byte, len(text))
	_, err := io.ReadFull(b.open(m.at("f"), syscall.O_DIRECT, ""), got) // past the page cache
	b.same("f", got, err, text)
}

func TestUnlinkAndOverwriteGoToTheTrash(t *testing.T) {
	b := newBench(t)
	m := b.mount(Config{})
	file := b.open(m.at("a"), os.O_CREATE|os.O_EXCL, "x")
	b.ok(file.Sync())
	b.ok(file.Truncate(2))
	b.ok(file.Close())
	if got := b.trash(); len(got) > 0 {
		t.Fatalf("writing one file trashed %v", got)
	}
	b.write(m.at("a"), "333")
	b.write(m.at("b"), "4444")
	b.ok(os.Rename(m.at("a"), m.at("b")))
	b.ok(os.Remove(m.at("b")))
	if got, want := b.trash(), map[string][]uint64{"/a": {2}, "/b": {4, 3}}; !reflect.DeepEqual(got, want) {
		t.Fatalf("the trash has %v, want %v", got, want)
	}
}

func TestATemporaryFileIsNeverSaved(t *testing.T) {
	b := newBench(t)
	m := b.mount(Config{})
	file := b.open(m.at("f"), os.O_CREATE|os.O_EXCL, "")
	b.ok(os.Remove(m.at("f")))
	_, err := file.WriteString("scratch")
	b.ok(err)
	got, err := io.ReadAll(io.NewSectionReader(file, 0, 100))
	b.same("f", got, err, "scratch")
	b.ok(file.Close())
	b.lacks("/f")
}

func TestCloseReportsARefusal(t *testing.T) {
	b := newBench(t)
	m := b.mount(Config{})
	b.write(m.at("f"), "old")
	b.committed(b.other.SetQuota(t.Context(), "/", client.Quota{Bytes: 5}))
	b.fails(b.open(m.at("f"), os.O_TRUNC, "too long").Close(), syscall.EDQUOT)
	b.kept(m, "too long")
	b.shows(m.at("f"), "old")
}

func TestCloseFailsWithoutAQuorum(t *testing.T) {
	b := newBench(t)
	c, err := client.Dial(t.Context(), client.Config{Servers: b.cluster.Addresses, Timeout: 2 * time.Second})
	b.ok(err)
	defer c.Close()
	m := b.mount(Config{Client: c})
	file := b.open(m.at("f"), os.O_CREATE, "result")
	b.cluster.Kill(0)
	b.cluster.Kill(1)
	if file.Close() == nil {
		t.Fatal("close succeeded")
	}
	b.kept(m, "result")
}
