package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/coppicefs/coppice/internal/frontend/mirror"
)

const (
	barDelay   = 500 * time.Millisecond // a copy that ends sooner shows no bar
	barRefresh = 100 * time.Millisecond
)

// showProgress rewrites one line, if there is a terminal to write it on.
func (in *invocation) showProgress(format string, args ...any) {
	if w := in.cmd.ErrOrStderr(); in.json == nil && isTerminal(w) {
		fmt.Fprintf(w, "\r\x1b[K"+format, args...)
	}
}

// sayIfSlow tells a person what is being waited for, if end is not called soon.
func (in *invocation) sayIfSlow() (end func()) {
	said := make(chan struct{})
	timer := time.AfterFunc(statusWait, func() {
		defer close(said)
		in.showProgress("waiting for a server: %s", strings.Join(in.config.Servers, ", "))
	})
	return func() {
		if !timer.Stop() {
			<-said
			in.showProgress("")
		}
	}
}

// withProgress runs a copy, with a bar if there is a terminal to draw on, and reports it.
func (in *invocation) withProgress(path string, run func(*mirror.Progress) error) error {
	var progress mirror.Progress
	ended, erased := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(erased)
		if w := in.cmd.ErrOrStderr(); in.json == nil && isTerminal(w) {
			drawBar(w, &progress, ended)
		}
	}()
	err := run(&progress)
	close(ended)
	<-erased
	dropped := in.warnOfACLs(&progress)
	if top := progress.ShutTop.Load(); top != nil {
		in.warn("%s: its mode goes from %o to %o, since its source is that private; chmod opens it again", top.Path, top.From, top.To)
	}
	files := progress.Files.Load()
	if err != nil && files > 0 {
		return fmt.Errorf("after %d files were copied: %w", files, err)
	}
	fields := object{"path": path, "files": files, "bytes": progress.Bytes.Load()}
	if dropped > 0 {
		fields["dropped_acls"] = dropped
	}
	return in.wrote(fields, progress.Version.Load(), err)
}

// warnOfACLs names the entries whose ACLs a copy drops, and returns their count.
func (in *invocation) warnOfACLs(progress *mirror.Progress) int {
	first, count := progress.DroppedACLs.Get()
	for _, path := range first {
		in.warn("%s: its ACL is dropped", path)
	}
	if count > 0 {
		in.warn("ACLs dropped: %d, of which %d are named above; nobody gains a right, but those whom they name may lose theirs", count, len(first))
	}
	return count
}

func drawBar(w io.Writer, progress *mirror.Progress, ended <-chan struct{}) {
	started := time.Now()
	select {
	case <-ended:
		return
	case <-time.After(barDelay):
	}
	summary := decor.Any(func(decor.Statistics) string {
		bytes := progress.Bytes.Load()
		speed := float64(bytes) / time.Since(started).Seconds()
		return fmt.Sprintf("%s, %s/s, %d files", humanize.IBytes(uint64(bytes)), humanize.IBytes(uint64(speed)), progress.Files.Load())
	})
	bars := mpb.New(mpb.WithOutput(w), mpb.WithWidth(40), mpb.WithRefreshRate(barRefresh))
	bar := bars.AddBar(0, mpb.AppendDecorators(summary))
	defer bars.Wait()
	defer bar.Abort(true)
	for tick := time.Tick(barRefresh); ; {
		bytes := progress.Bytes.Load()
		bar.SetTotal(max(progress.Total.Load(), bytes), false)
		bar.SetCurrent(bytes)
		select {
		case <-ended:
			return
		case <-tick:
		}
	}
}
