package clustertest

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/durable/durabletest"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A mount keeps a file's changes anew after each save that fails. Only one test at a time can have a Disk, so this one runs alone.
func TestAppendsThatWereKeptTwiceBeforeAPowerCutAreMadeOnce(t *testing.T) {
	c := servertest.Start(t, 1).Client()
	machine := durabletest.New(t)
	const dir = "spool/kept"
	w := c.NewWriter(t.Context(), "/log", 0, 0, client.WriterOptions{})
	defer w.Close()
	ok(t, second(w.Append([]byte("line\n"))))
	for range 2 {
		ok(t, second(w.Keep(filepath.Join(machine.Dir, dir), client.Metadata{})))
	}

	records, err := filepath.Glob(filepath.Join(machine.PowerCut(), dir, "*"+client.RecordSuffix))
	ok(t, err)
	for _, record := range records {
		_, _ = c.Resave(t.Context(), record, "") // All but one may be refused.
	}
	wantFile(t, c, "/log", []byte("line\n"))
}

// The process is killed after the second Keep has replaced the record, and before it has renamed its bytes.
func TestAKeepThatWasCutShortIsFinishedByResave(t *testing.T) {
	c, dir := start(t), t.TempDir()
	w := openWriter(t, c, "/log")
	ok(t, second(w.Append([]byte("one\n"))))
	name, err := w.Keep(dir, client.Metadata{})
	ok(t, err)
	ok(t, second(w.Append([]byte("two\n"))))
	again, err := w.Keep(dir, client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	if again != name {
		t.Fatalf("there was a moment with both %s and %s", name, again)
	}
	var record struct{ Staged string }
	encoded, err := os.ReadFile(name + client.RecordSuffix)
	ok(t, errors.Join(err, json.Unmarshal(encoded, &record)))
	ok(t, os.Rename(name, filepath.Join(dir, record.Staged)))
	ok(t, os.WriteFile(name, []byte("the former bytes"), 0o600))

	ok(t, second(c.Resave(t.Context(), name, "")))
	wantFile(t, c, "/log", []byte("one\ntwo\n"))
}

// The first directory is out of reach during the second Keep. That leaves both records, as a kill between its two steps does.
func TestAppendsThatWereKeptInTwoDirectoriesAreMadeOnce(t *testing.T) {
	c, dir := start(t), filepath.Join(t.TempDir(), "kept")
	must(t)(c.Put(t.Context(), "/log", []byte("head\n"), client.PutOptions{}))
	w := openWriter(t, c, "/log")
	ok(t, second(w.Append([]byte("line\n"))))
	first, err := w.Keep(dir, client.Metadata{})
	ok(t, errors.Join(err, os.Rename(dir, dir+".away")))
	later, _ := w.Keep(t.TempDir(), client.Metadata{}) // It may be refused.
	ok(t, errors.Join(w.Close(), os.Rename(dir+".away", dir)))

	for _, name := range []string{first, later} {
		_, _ = c.Resave(t.Context(), name, "") // One may be refused.
	}
	wantFile(t, c, "/log", []byte("head\nline\n"))
}

// keptTwice returns a Writer of /log with two records, of which the first has only the first of its two lines.
// That one is out of reach until back is called.
func keptTwice(t *testing.T, c *client.Client) (w *client.Writer, first, later string, back func()) {
	dir := filepath.Join(t.TempDir(), "kept")
	must(t)(c.Put(t.Context(), "/log", []byte("head\n"), client.PutOptions{Replace: true}))
	w = openWriter(t, c, "/log")
	ok(t, second(w.Append([]byte("one\n"))))
	first, err := w.Keep(dir, client.Metadata{})
	ok(t, errors.Join(err, os.Rename(dir, dir+".away")))
	ok(t, second(w.Append([]byte("two\n"))))
	later, err = w.Keep(t.TempDir(), client.Metadata{})
	ok(t, err)
	return w, first, later, func() { ok(t, os.Rename(dir+".away", dir)) }
}

func TestOnlyTheLaterOfTwoRecordsCanBeResaved(t *testing.T) {
	c, ctx := start(t), t.Context()
	for _, byHand := range []bool{true, false} {
		w, first, later, back := keptTwice(t, c)
		back()
		wantError(t, "the first record", second(c.Resave(ctx, first, "")), os.ErrNotExist)
		if byHand {
			ok(t, errors.Join(w.Close(), second(c.Resave(ctx, later, ""))))
		} else {
			ok(t, errors.Join(second(w.Sync()), w.Close()))
		}
		wantFile(t, c, "/log", []byte("head\none\ntwo\n"))
	}
}

// Somebody has cleared the directory, so there is no first record to wait for.
func TestARecordThatWasDeletedHoldsUpNoSave(t *testing.T) {
	c, dir := start(t), t.TempDir()
	w := openWriter(t, c, "/log")
	ok(t, second(w.Append([]byte("line\n"))))
	ok(t, errors.Join(second(w.Keep(dir, client.Metadata{})), os.RemoveAll(dir)))
	ok(t, second(w.Keep(dir, client.Metadata{})))
	ok(t, second(w.Sync()))
	wantFile(t, c, "/log", []byte("line\n"))
}
