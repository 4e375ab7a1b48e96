package write

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

const (
	// A spare is dropped once it is this old, so one that is used has time left for its first renewals.
	spareFor = conn.LeaseDuration / 2
	// maxSpares is enough for as many files as a machine writes at once.
	maxSpares = 64
)

// Spares takes write leases ahead of need. A chunk can be stored only under a lease that has been committed, so
// without a spare a file waits for two commits and a PUT in turn. A spare has no chunks, and so keeps no garbage.
// The zero value is ready for use.
type Spares struct {
	mu     sync.Mutex
	leases []*conn.Lease
	taking int       // So many more are on their way.
	wanted time.Time // A lease was last needed then.
}

// TakeLease returns a write lease that lasts for half of conn.LeaseDuration at least. Unless it is the first in a
// while, the client is taken to be writing a series of files, and gets a spare for the next.
func (f *Files) TakeLease(ctx context.Context) (conn.Lease, error) {
	if spare := f.Spares.take(f.Conn); spare != nil {
		// To sign nothing costs no commit, and tells whether the lease has been ended meanwhile.
		check := &api.SignUploadRequest{WriteLease: spare.ID}
		_, err := conn.Unary(ctx, f.Conn, api.NewTreeClient, api.TreeClient.SignUpload, check)
		if err == nil || api.CodeOf(err).Transient() {
			return conn.Lease{Conn: f.Conn, ID: spare.ID, Duration: spare.Duration}, err
		}
	}
	return f.Conn.TakeLease(ctx, &api.TakeLease{}, conn.LeaseDuration)
}

// take returns nil if there is no spare.
func (s *Spares) take(c *conn.Conn) *conn.Lease {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.wanted) < spareFor && len(s.leases)+s.taking <= maxSpares {
		s.taking++
		go s.add(c.Fork())
	}
	s.wanted = time.Now()
	if len(s.leases) == 0 {
		return nil
	}
	spare := s.leases[0]
	s.leases = s.leases[1:]
	return spare
}

func (s *Spares) add(c *conn.Conn) {
	ctx, cancel := context.WithTimeout(c.Context(), spareFor)
	defer cancel()
	began := time.Now()
	lease, err := c.TakeLease(ctx, &api.TakeLease{}, conn.LeaseDuration)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taking--
	if err != nil {
		return
	}
	s.leases = append(s.leases, &lease)
	time.AfterFunc(spareFor-time.Since(began), func() {
		if s.remove(&lease) {
			lease.Abandon()
		}
	})
}

// remove reports whether the lease was still a spare.
func (s *Spares) remove(lease *conn.Lease) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.leases, lease)
	if i >= 0 {
		s.leases = slices.Delete(s.leases, i, i+1)
	}
	return i >= 0
}
