package metrics

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
)

type fixed struct {
	status  *api.ServerStatus
	trouble error
}

func (f fixed) Describe() *api.ServerStatus { return f.status }
func (f fixed) Check(context.Context) error { return f.trouble }

func get(t *testing.T, s Server, path string) (int, string) {
	mux, answer := http.NewServeMux(), httptest.NewRecorder()
	Attach(mux, s)
	mux.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
	return answer.Code, answer.Body.String()
}

func TestScrape(t *testing.T) {
	var writes Latency
	for _, took := range []time.Duration{50 * time.Millisecond, 51 * time.Millisecond, time.Minute} {
		writes.add(took)
	}
	_, text := get(t, fixed{status: &api.ServerStatus{
		Committing: true, Counters: map[string]uint64{"writes": 7}, WriteLatency: writes.Describe(),
		Store: &api.StoreStatus{ByVerb: map[string]*api.Traffic{"put": {Errors: 3}}},
	}}, "/metrics")
	for _, line := range []string{
		`coppice_committing 1`, `coppice_ready 0`, `coppice_store_full 0`, `coppice_writes_total 7`, `coppice_store_errors_total{verb="put"} 3`,
		`coppice_request_duration_seconds_bucket{kind="write",le="0.05"} 16`,
		`coppice_request_duration_seconds_bucket{kind="write",le="10"} 32`,
		`coppice_request_duration_seconds_count{kind="write"} 48`,
	} {
		if !strings.Contains(text, line+"\n") {
			t.Errorf("no line %s", line)
		}
	}
}

func TestDeployNamesOnlyMetricsThatExist(t *testing.T) {
	_, text := get(t, fixed{status: &api.ServerStatus{Upkeep: []*api.Upkeep{{Task: "expiry"}}}}, "/metrics")
	for _, file := range []string{"alerts.yml", "dashboard.json"} {
		content, err := os.ReadFile("../../../deploy/" + file)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range regexp.MustCompile(`coppice_\w+`).FindAllString(string(content), -1) {
			if !strings.Contains(text, "\n"+name+" ") && !strings.Contains(text, "\n"+name+"{") {
				t.Errorf("%s names %s", file, name)
			}
		}
	}
}

func TestServerWithoutQuorumIsAliveButNotReady(t *testing.T) {
	for _, c := range []struct {
		path    string
		trouble error
		want    int
	}{{"/healthz", errors.New("no quorum"), 200}, {"/readyz", errors.New("no quorum"), 503}, {"/readyz", nil, 200}} {
		if got, _ := get(t, fixed{trouble: c.trouble}, c.path); got != c.want {
			t.Errorf("%s with %v: %d, want %d", c.path, c.trouble, got, c.want)
		}
	}
}

func BenchmarkRequest(b *testing.B) {
	var l Latency
	for b.Loop() {
		if began := Sample(); began.Sampled() {
			l.Observe(began)
		}
	}
}
