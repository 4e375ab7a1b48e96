package server_test

import (
	"errors"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func startForgetful(t *testing.T) (*servertest.Cluster, scene) {
	cluster := servertest.Start(t, 1, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.History, cfg.Commit.CheckpointEvery = 200*time.Millisecond, 50*time.Millisecond
	})
	return cluster, scene{t, cluster.Client()}
}

// passHistory returns once the newest version has left the history.
func (s scene) passHistory() {
	s.do(optest.Parse("mkdir /clock"))
	version, err := s.client.Version(s.Context())
	for s.must(err); !errors.Is(err, client.ErrExpired); _, err = s.client.At(version).Stat(s.Context(), "/") {
		s.must(err)
		s.do(optest.Ops("mv /clock /tick; mv /tick /clock")...)
	}
}

func TestALateSaveWhoseFileCannotBeFollowedStaysKept(t *testing.T) {
	t.Parallel()
	for want, change := range map[string]func(scene, *write.Handle){
		"First":        func(s scene, h *write.Handle) { s.must(h.WriteAt(s.Context(), []byte("F"), 0)) },
		"first second": func(s scene, h *write.Handle) { s.must(failure(h.Append(s.Context(), []byte(" second")))) },
		"anew": func(s scene, h *write.Handle) {
			s.must(errors.Join(h.Truncate(s.Context(), 0), h.WriteAt(s.Context(), []byte("anew"), 0)))
		},
	} {
		cluster, s := startForgetful(t)
		s.do(optest.Ops("mkdir /run; put /run/f first")...)
		h, spool := servertest.OpenFile(t, s.client, "/run/f"), t.TempDir()
		change(s, h)
		kept, err := h.Keep(spool, finishing)
		s.must(err)
		h.Close()
		s.do(optest.Parse("mv /run /archive"))
		s.passHistory()
		cluster.Kill(0)
		cluster.Restart(0)

		made, err := s.client.Internal().Files.ResaveAll(s.Context(), spool)
		if made != 0 || !errors.Is(err, client.ErrConflict) {
			t.Fatalf("%d saves were made of %q, with %v", made, want, err)
		}
		s.must(failure(s.client.Resave(s.Context(), kept, "/archive/f")))
		s.expect("/archive/f", []byte(want), 0o644)
	}
}

func TestASaveWhoseHomeLiesBeyondTheSearchIsUnfinished(t *testing.T) {
	for _, searched := range []int{2, 100} {
		server.SearchOnly(t, searched)
		_, s := startForgetful(t)
		s.do(optest.Parse("put /f .."))
		a := servertest.LiveWriter(t, s.client, "/f")
		pin, err := s.client.Pin(s.Context(), s.save(a, []byte("a"), 0, write.SaveOptions{}).Version)
		s.must(err)
		s.do(optest.Ops("put /x; put /y; put /z")...)
		s.save(servertest.OpenFile(t, s.client, "/f"), []byte("b"), 1, finishing)
		s.do(optest.Ops("rm /x -trash; rm /y -trash; rm /z -trash; rm /f -force -trash")...)
		s.passHistory()

		s.do(optest.Parse("mkdir /restored"))
		_, err = s.client.RestoreTrash(s.Context(), s.save(a, []byte("a"), 2, finishing).TrashID, "/restored/f")
		s.must(errors.Join(err, pin.Release(s.Context())))
		got, _, err := s.client.ReadFile(s.Context(), "/restored/f")
		if string(got) != "aba" && (searched > 2 || !errors.Is(err, client.ErrUnfinished)) {
			t.Errorf("after a search of %d items the file has %q, and %v", searched, got, err)
		}
	}
}

func failure[T any](_ T, err error) error { return err }
