package torture

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/coppicefs/coppice/internal/lab/cluster"
)

// member is one server, and what has been done to it.
type member struct {
	*cluster.Process
	run    *run
	number byte

	// Whoever stops or starts the process holds busy until it runs again.
	busy   sync.Mutex
	doomed *atomic.Bool // the end of this incarnation is our doing
	images int          // copies of its disk

	mu   sync.Mutex
	harm harm
}

func harmFile(p *cluster.Process) string { return p.Data + ".harm" }

// supervise makes it a violation for this incarnation to end by itself.
func (m *member) supervise() {
	doomed, exited := new(atomic.Bool), m.Exited()
	m.doomed = doomed
	go func() {
		if <-exited; !doomed.Load() {
			m.run.fail(fmt.Sprintf("crash: %s ended by itself:\n%s", m.Name, m.LogTail()))
		}
	}()
}

// kill keeps a copy of the disk, which will be an old one.
func (m *member) kill() {
	m.doomed.Store(true)
	m.Kill()
	m.images++
	m.run.must(os.MkdirAll(m.Data, 0o700))
	m.run.must(os.CopyFS(m.image(m.images), os.DirFS(m.Data)))
}

func (m *member) stop() {
	m.doomed.Store(true)
	m.Stop()
}

func (m *member) start() {
	m.run.must(m.Start())
	m.supervise()
}

func (m *member) image(i int) string { return filepath.Join(m.Data+".old", fmt.Sprint(i)) }

// age gives a member that is down, and has been killed before, the disk of an earlier death.
func (m *member) age(random *rand.Rand) {
	m.run.must(m.Wipe())
	m.run.must(os.CopyFS(m.Data, os.DirFS(m.image(1+random.IntN(m.images-1)))))
}

func (m *member) change(how func(*harm)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	how(&m.harm)
	m.run.must(m.harm.save(harmFile(m.Process)))
}
