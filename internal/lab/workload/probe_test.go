package workload

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/coppicefs/coppice/api"
)

// probed probes a model whose single writes go through write, audits it, and returns what was wrong.
func probed(t *testing.T, write func(context.Context, *model, *api.Op) (uint64, error)) (findings string, probeErr error) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel()
		w, err := New("bigdir", Config{Seed: 7, Workers: 1, Entries: 10})
		if err != nil {
			t.Fatal(err)
		}
		if err := w.Prepare(t.Context(), m); err != nil {
			t.Fatal(err)
		}
		probeErr = w.Probe(t.Context(), &liar{model: m, write: func(ctx context.Context, op *api.Op) (uint64, error) {
			return write(ctx, m, op)
		}})
		if _, err := w.Audit(t.Context(), m); err != nil {
			t.Fatal(err)
		}
		_, examples := w.Wrong()
		findings = strings.Join(examples, "\n")
	})
	return findings, probeErr
}

func TestProbesCatchEachSkippedCheck(t *testing.T) {
	refusals := []string{
		"a create of", "a mkdir of", "a move to", "a copy to", "a missing directory", "into itself", "two creates", "two moves",
	}
	for i, want := range refusals {
		now := once(int64(i + 1))
		findings, err := probed(t, func(ctx context.Context, m *model, op *api.Op) (uint64, error) {
			version, err := m.Write(ctx, op)
			if now(err != nil) {
				return version, nil
			}
			return version, err
		})
		if err != nil || !strings.Contains(findings, want) {
			t.Errorf("no finding says %q: %q, %v", want, findings, err)
		}
	}
}

func TestProbesAreRepeatedUntilTheyAreAnswered(t *testing.T) {
	var count atomic.Int64
	findings, err := probed(t, func(ctx context.Context, m *model, op *api.Op) (uint64, error) {
		version, err := m.Write(ctx, op)
		if n := count.Add(1); n == 2 || n == 9 {
			return 0, api.Code_UNKNOWN
		}
		return version, err
	})
	if findings != "" || err != nil {
		t.Errorf("after two unknown outcomes: %q, %v", findings, err)
	}

	_, err = probed(t, func(context.Context, *model, *api.Op) (uint64, error) { return 0, api.Code_UNAVAILABLE })
	if !errors.Is(err, errUnanswered) {
		t.Errorf("a server that answers no probe got %v", err)
	}
}

// noArchive is a tree on a store that lacks the objects which files refer to.
type noArchive struct {
	*model
	key string // replaces the key of every reference, unless it is empty
}

func (c noArchive) Read(ctx context.Context, path, at string, length int) ([]byte, uint64, error) {
	if length > 0 {
		return nil, 0, api.Code_UNAVAILABLE
	}
	return c.model.Read(ctx, path, at, length)
}

func (c noArchive) Stat(ctx context.Context, path string) (*api.Entry, uint64, error) {
	entry, version, err := c.model.Stat(ctx, path)
	if reference := entry.GetReference(); reference != nil && c.key != "" {
		entry.Reference = &api.Reference{Bucket: reference.GetBucket(), Key: c.key, Size: reference.GetSize()}
	}
	return entry, version, err
}

func TestWithoutTheArchiveReferencesAreCheckedByName(t *testing.T) {
	for _, key := range []string{"", "another"} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel()
			w, err := New("lab", Config{Seed: 7, Workers: 1, Entries: 100, LargeRun: 100, NoArchive: true})
			if err != nil {
				t.Fatal(err)
			}
			if err := w.Prepare(t.Context(), m); err != nil {
				t.Fatal(err)
			}
			audited, err := w.Audit(t.Context(), noArchive{m, key})
			if err != nil || audited.Read == 0 || audited.Unread == 0 {
				t.Fatalf("audited %+v, %v", audited, err)
			}
			if wrong, examples := w.Wrong(); (wrong > 0) != (key != "") {
				t.Errorf("with the key %q, the findings are %q", key, examples)
			}
		})
	}
}
