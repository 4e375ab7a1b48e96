//go:build linux

package mount

import (
	"os"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func (r *rig) refusesToOpen(path string, flags int, want error) {
	r.Helper()
	file, err := os.OpenFile(path, flags, 0o644)
	if err == nil {
		file.Close()
	}
	r.fails(err, want)
}

func TestMissingRightsFailTheOpen(t *testing.T) {
	r := newRig(t, servertest.WithKeys(t))
	r.committed(r.other.Put(t.Context(), "/old", []byte("old"), client.PutOptions{}))
	reader := r.mountAs("reader", &admin.Grant{Path: "/", Read: true})
	r.refusesToOpen(reader.at("new"), os.O_WRONLY|os.O_CREATE, syscall.EACCES)
	r.refusesToOpen(reader.at("old"), os.O_WRONLY|os.O_APPEND, syscall.EACCES)
	r.refusesToOpen(reader.at("old"), os.O_RDWR, syscall.EACCES)
	writer := r.mountAs("writer", &admin.Grant{Path: "/", Read: true, Write: true})
	r.refusesToOpen(writer.at("old"), os.O_WRONLY|os.O_TRUNC, syscall.EACCES)
	r.shows(writer.at("old"), "old")
}

func TestAFullQuotaFailsTheOpenOrTheWrite(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.MkdirAll(m.at("q/d"), 0o755))
	r.committed(r.other.SetQuota(t.Context(), "/q", client.Quota{Bytes: 5, Entries: 2}))
	file := r.open(m.at("q/d/f"), os.O_CREATE, "1234")
	_, err := file.WriteString("56")
	r.fails(err, syscall.EDQUOT)
	r.fails(file.Truncate(6), syscall.EDQUOT)
	r.ok(file.Sync())
	r.refusesToOpen(m.at("q/d/g"), os.O_WRONLY|os.O_CREATE, syscall.EDQUOT)

	r.committed(r.other.SetQuota(t.Context(), "/q", client.Quota{Bytes: 6}))
	_, err = file.WriteString("56")
	r.ok(err)
	r.ok(file.Close())
	r.holds("/q/d/f", "123456")
}
