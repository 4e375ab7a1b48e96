package demo

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"github.com/coppicefs/coppice/internal/lab/bench"
	"github.com/coppicefs/coppice/internal/lab/load"
)

const (
	chartWidth = 40
	// Escape sequences. Lines of the panel are not wrapped, or they could not be counted.
	dim, bold, plain = "\x1b[2m", "\x1b[1m", "\x1b[0m"
	noWrap, wrap     = "\x1b[?7l", "\x1b[?7h"
	eraseLines       = "\x1b[%dF\x1b[J"
)

// display tells the story. On a terminal a live panel stays beneath it;
// elsewhere each second is a line. It ignores errors in writing.
type display struct {
	out          io.Writer
	live, asJSON bool
	options      bench.Options
	started      time.Time

	mu      sync.Mutex
	seconds []bench.Second // the latest, up to chartWidth
	drawn   int            // lines of the panel that are on the screen
}

func newDisplay(out io.Writer, asJSON bool, o bench.Options) *display {
	f, isFile := out.(*os.File)
	live := !asJSON && isFile && term.IsTerminal(int(f.Fd())) && os.Getenv("TERM") != "dumb"
	return &display{out: out, live: live, asJSON: asJSON, options: o, started: time.Now()}
}

func (d *display) encode(v any) { _ = json.NewEncoder(d.out).Encode(v) }

func (d *display) say(format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	text, at := fmt.Sprintf(format, args...), time.Since(d.started).Seconds()
	switch {
	case d.asJSON:
		d.encode(map[string]string{"event": text})
	case d.live:
		d.redraw(fmt.Sprintf("%s%5.1fs%s  %s\n", dim, at, plain, text))
	default:
		fmt.Fprintf(d.out, "== %s\n", text)
	}
}

func (d *display) second(s bench.Second) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case s.Second < 1:
	case d.asJSON:
		d.encode(s)
	case d.live:
		d.seconds = append(d.seconds[max(len(d.seconds)+1-chartWidth, 0):], s)
		d.redraw("")
	default:
		fmt.Fprintf(d.out, "%4d s  %6d operations  writes p50 %4.0f ms, p99 %4.0f ms  reads p99 %6.1f ms  %d wrong\n",
			s.Second, s.Ops, s.WriteP50MS, s.WriteP99MS, s.ReadP99MS, s.WrongSoFar)
	}
}

// redraw adds to the story, and puts the panel back beneath it.
func (d *display) redraw(story string) {
	if d.drawn > 0 {
		story = fmt.Sprintf(eraseLines, d.drawn) + story
	}
	panel := d.panel()
	d.drawn = strings.Count(panel, "\n")
	fmt.Fprint(d.out, story, noWrap, panel, wrap)
}

func (d *display) panel() string {
	if len(d.seconds) == 0 {
		return ""
	}
	now, limit := d.seconds[len(d.seconds)-1], float64(load.Limit.Milliseconds())
	var b strings.Builder
	row := func(label, unit string, top float64, of func(bench.Second) float64) {
		fmt.Fprintf(&b, "  %-12s %s%7.0f%s %-3s %s\n", label, bold, of(now), plain, unit, d.chart(top, of))
	}
	b.WriteString("\n")
	row("operations", "/s", 1.25*float64(d.options.Rate), func(s bench.Second) float64 { return float64(s.Ops) })
	row("write p50", "ms", 2*limit, func(s bench.Second) float64 { return s.WriteP50MS })
	row("write p99", "ms", 2*limit, func(s bench.Second) float64 { return s.WriteP99MS })
	row("read p99", "ms", 2*limit, func(s bench.Second) float64 { return s.ReadP99MS })
	fmt.Fprintf(&b, "  %ssecond %d of %.0f, %d files in the tree, %d wrong answers%s\n",
		dim, now.Second, d.options.Duration.Seconds(), now.LiveFiles, now.WrongSoFar, plain)
	return b.String()
}

func (d *display) chart(top float64, of func(bench.Second) float64) string {
	bars := []rune("▁▂▃▄▅▆▇█")
	chart := make([]rune, len(d.seconds))
	for i, s := range d.seconds {
		chart[i] = bars[min(int(of(s)/top*float64(len(bars))), len(bars)-1)]
	}
	return string(chart)
}

// finish ends the story with the report, if there is one.
func (d *display) finish(r *bench.Report) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case r == nil:
	case d.asJSON:
		d.encode(r)
	default:
		fmt.Fprintf(d.out, `
%d operations were answered, %.0f a second, and each answer was checked.
Half of the writes took under %.0f ms, and half of the reads under %.1f ms.
With the committer killed, the longest gap in writes was %.0f ms. Workers saw %d errors.
Audit: %v.
Wrong answers: %d.
`, r.Operations, r.OpsPerS, r.WriteP50MS, r.ReadP50MS, r.LongestGapMS, r.Errors, r.Audit, r.Wrong)
	}
}
