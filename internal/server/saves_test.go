package server_test

import (
	"bytes"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// scene is a client whose server is not the committer.
type scene struct {
	*testing.T
	client *client.Client
}

func newScene(t *testing.T) scene {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	return scene{t, cluster.Client((cluster.Committer() + 1) % 3)}
}

func (s scene) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s scene) do(ops ...*api.Op) {
	s.Helper()
	_, err := s.client.Apply(s.Context(), ops...)
	s.must(err)
}

func (s scene) save(h *write.Handle, data []byte, offset int, o write.SaveOptions) write.Saved {
	s.Helper()
	s.must(h.WriteAt(s.Context(), data, int64(offset)))
	saved, err := h.Save(s.Context(), o)
	s.must(err)
	return saved
}

// expect checks that a file is whole, and what it holds.
func (s scene) expect(path string, want []byte, mode uint32) {
	s.Helper()
	data, info, err := s.client.ReadFile(s.Context(), path)
	s.must(err)
	if !bytes.Equal(data, want) || info.GetMode() != mode {
		s.Errorf("%s has mode %o and %d bytes, %.20q", path, info.GetMode(), len(data), data)
	}
}

var finishing = write.SaveOptions{Stage: api.Save_FINISHED}

func TestAWritersWholeOutputOutlivesItsFile(t *testing.T) {
	s := newScene(t)
	first := bytes.Repeat([]byte("first"), api.MaxInline)
	for _, c := range []struct {
		meanwhile, rest string
		item            string // The output is in the trash and is restored to this path.
	}{
		{"put /run/out other -replace -force", "rest", "/beside"},
		{"rm /run -r -force", "rest", "/run/out"},
		{"rm /run -r -force", "", "/run/out"},
		{"mv /run /moved; rm /moved -r -force; mkdir /moved; mv /moved /run", "rest", "/moved/out"},
	} {
		s.do(optest.Ops("mkdir -p /run; put /run/out -replace")...)
		chmod := func(mode uint32) {
			update := &api.Update{Path: "/run/out", Metadata: &api.Metadata{Mode: &mode}}
			s.do(&api.Op{Op: &api.Op_Update{Update: update}})
		}
		chmod(0o644)
		h := servertest.OpenFile(t, s.client, "/run/out")
		s.save(h, first, 0, write.SaveOptions{})
		chmod(0o600)
		for _, op := range optest.Ops("%s", c.meanwhile) {
			s.do(op)
		}
		saved := s.save(h, []byte(c.rest), len(first), finishing)
		s.do(optest.Ops("mkdir -p /run; mkdir -p /moved")...)
		restore := &api.RestoreTrash{Id: saved.TrashID}
		if c.item == "/beside" {
			restore.To = c.item
		}
		s.do(&api.Op{Op: &api.Op_RestoreTrash{RestoreTrash: restore}})
		s.expect(c.item, append(bytes.Clone(first), c.rest...), 0o600)
		s.do(optest.Ops("mkdir -p /moved; rm /moved -r -force")...)
	}
}
