package console

import (
	"math"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/frontend/health"
)

func TestSquarifyTilesTheBoxInProportion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const slack = 1e-3
		weights := rapid.SliceOfN(rapid.Float64Range(1, 1e15), 1, 60).Draw(t, "weights")
		pieces := squarify(weights, canvas)
		for i, a := range pieces {
			inside := a.X >= 0 && a.Y >= 0 && a.X+a.W < canvas.W+slack && a.Y+a.H < canvas.H+slack
			if want := canvas.W * canvas.H * weights[i] / sum(weights); !inside || math.Abs(a.W*a.H-want) > slack {
				t.Fatalf("%v, for an area of %v", a, want)
			}
			for _, b := range pieces[:i] {
				if min(a.X+a.W, b.X+b.W)-max(a.X, b.X) > slack && min(a.Y+a.H, b.Y+b.H)-max(a.Y, b.Y) > slack {
					t.Fatalf("%v overlaps %v", a, b)
				}
			}
		}
	})
}

func TestPulseAddsServersUpAndSurvivesARestart(t *testing.T) {
	server := func(address string, reads, slow uint64) health.Server {
		latency := &api.Latency{Counts: make([]uint64, len(histogram{}))}
		latency.Counts[7] = slow // 25 to 50 ms
		return health.Server{Report: admin.Report{Status: &api.ServerStatus{
			Address: address, Counters: map[string]uint64{"reads": reads}, ReadLatency: latency,
		}}}
	}
	var p pulse
	now := time.Now()
	p.take(now, []health.Server{server("a", 1000, 5), server("b", 9000, 0)})
	beats := p.take(now.Add(2*time.Second), []health.Server{server("a", 1100, 9), server("b", 20, 0), server("new", 7777, 0), {}})
	if b := beats[0]; len(beats) != 1 || b.rates["reads"] != 60 || b.read.quantile(0.5) != 37.5 || !math.IsNaN(b.write.quantile(0.5)) {
		t.Errorf("%+v", beats)
	}
}

func FuzzName(f *testing.F) {
	for _, name := range hostile {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if u, err := url.Parse(link("/browse", "path", name)); err != nil || u.Query().Get("path") != name {
			t.Errorf("a link gives back %v, %v", u, err)
		}
		if strings.ContainsFunc(show(name), func(r rune) bool { return !strconv.IsPrint(r) }) {
			t.Errorf("it is shown as %q", show(name))
		}
		crumbs(name)
	})
}
