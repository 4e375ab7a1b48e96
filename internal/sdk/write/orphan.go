package write

import (
	"context"
	"errors"
	"io/fs"

	"github.com/coppicefs/coppice/api"
)

// Orphan is the writer of a closed handle, which is live until its kept save is made.
type Orphan struct {
	record  string // It is empty if nothing is kept.
	abandon *api.Op
}

// Orphan returns nil unless the handle has a save that is kept or in doubt. Call it just before Close.
func (h *Handle) Orphan() *Orphan {
	if h.kept == nil && h.doubt == nil {
		return nil
	}
	o := &Orphan{abandon: h.bare(&api.Save{Writer: h.writer.name, Number: h.writer.last + 1, IfNamed: true})}
	if h.kept != nil {
		o.record = h.kept.name + RecordSuffix
	}
	return o
}

// Settle makes an orphan a dead writer, once ResaveAll is not going to send its save: that has been refused, dropped or
// made. It reports false if it is to be called again.
func (f *Files) Settle(ctx context.Context, o *Orphan) bool {
	if r, err := readRecord(o.record); !r.Manual && !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	stats, err := f.Conn.Stat(ctx, &api.Stat{Base: o.abandon.Base, Paths: []string{"/"}, AsIs: true})
	if err == nil && stats.Found[0].GetEntry().GetWriter() != nil { // Even a repeat would stamp a finished file.
		_, err = f.Conn.Apply(ctx, o.abandon)
	}
	return !api.CodeOf(err).Transient()
}
