package clustertest

import (
	"errors"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The first save of a new file is lost, and somebody comes to the kept bytes later than
// outcomes are remembered. Most of them are in the store, and not in the kept file.
func TestAKeptFileCanBeSavedLongAfterTheOutage(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t), shortMemory)
	var s saboteur
	c := dialWith(t, cluster, s.use)
	want := random(chunkSize + 1000)
	w := openWriter(t, c, "/sorted.bam")
	ok(t, second(w.Write(want)))
	dir := t.TempDir()
	ok(t, second(w.Keep(dir, "/sorted.bam", client.Metadata{}))) // This waits for the upload.
	saveInDoubt(t, w, &s, true)
	kept, err := w.Keep(dir, "/sorted.bam", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))

	forgetOutcomes(t, cluster)
	ok(t, second(c.Resave(within(t, time.Minute), kept, "")))
	s.deliver(t, cluster)
	wantFile(t, c, "/sorted.bam", want)
}

func TestAppendsOfWhichNobodyCanTellGoOnlyIntoANewFile(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), shortMemory), t.Context()
	var s saboteur
	c := dialWith(t, cluster, s.use)
	writers := map[string]*client.Writer{}
	for _, path := range []string{"/kept", "/open"} {
		must(t)(c.Put(ctx, path, []byte("one\n"), client.PutOptions{}))
		writers[path] = openWriter(t, c, path)
		ok(t, second(writers[path].Append([]byte("two\n"))))
		saveInDoubt(t, writers[path], &s, false)
	}
	kept, err := writers["/kept"].Keep(t.TempDir(), "/kept", client.Metadata{})
	ok(t, errors.Join(err, writers["/kept"].Close()))
	must(t)(c.Copy(ctx, "/kept", "/clone", client.CopyOptions{}))
	forgetOutcomes(t, cluster)

	// A refusal of the rescue must not make the record forget its doubt.
	wantCode(t, second(c.Resave(ctx, kept, "/missing/rescued")), client.ErrNotFound)
	for _, path := range []string{"", "/kept", "/clone"} {
		wantCode(t, second(c.Resave(ctx, kept, path)), client.ErrUnknown)
	}
	ok(t, second(c.Resave(ctx, kept, "/rescued")))

	w := writers["/open"]
	wantCode(t, second(w.Sync()), client.ErrUnknown)
	wantCode(t, second(w.Append([]byte("three\n"))), client.ErrUnknown)
	wantCode(t, second(w.SaveTo(c.Begin(), "/missing/copy", client.SaveOptions{Replace: true})), client.ErrNotFound)
	wantCode(t, second(w.Sync()), client.ErrUnknown)
	ok(t, second(w.SaveTo(c.Begin(), "/copy", client.SaveOptions{Replace: true})))
	for _, path := range []string{"/kept", "/clone", "/rescued", "/open", "/copy"} {
		wantFile(t, c, path, []byte("one\ntwo\n"))
	}
}

func TestAppendsOfWhichNobodyCanTellCanBeHadByThemselves(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), shortMemory), t.Context()
	var s saboteur
	c := dialWith(t, cluster, s.use)
	put(t, c, "/log")
	w := openWriter(t, c, "/log")
	ok(t, second(w.Append([]byte("line\n"))))
	saveInDoubt(t, w, &s, false)
	kept, err := w.Keep(t.TempDir(), "/log", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	forgetOutcomes(t, cluster)

	must(t)(c.Put(ctx, "/empty", nil, client.PutOptions{}))
	ok(t, second(c.Resave(ctx, kept, "/empty")))
	wantFile(t, c, "/empty", []byte("line\n"))
}
