package access_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
)

func TestTheDirectoriesThatRideWithALookupShowNoMoreThanLookupsWould(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir /organs/liver/run -p; mkdir /organs/kidney; put /organs/liver/f x")
	h := l.holder("r:/organs/liver")
	ask := func(directories ...string) *api.Response {
		stat := &api.Stat{Paths: []string{"/organs/liver/f"}, Directories: directories}
		return l.ask(h, &api.Request{Request: &api.Request_Stat{Stat: stat}})
	}
	var shown []string
	for _, found := range ask(
		"/organs", "/organs/kidney", "/organs/liver/run", "/organs/liver", "/organs/liver/f", "/organs/liver/f/g",
		"/organs/liver/none", "/organs/liver/../kidney", "organs", "",
	).GetStats().GetDirectories() {
		shown = append(shown, found.GetPath())
		if hidden := found.GetEntry().GetMtimeNs() == 0; hidden != (found.GetPath() == "/organs") {
			t.Errorf("it is shown %v", found)
		}
	}
	if want := []string{"/organs", "/organs/liver/run", "/organs/liver"}; !slices.Equal(shown, want) {
		t.Errorf("it is shown %q, and not %q", shown, want)
	}
	if got := ask(slices.Repeat([]string{"/"}, api.MaxDirectories+1)...); got.GetError().GetCode() != api.Code_INVALID {
		t.Errorf("too many gave %v", got)
	}
}

func TestNearbyDirectoriesComeInWholeLevelsToThoseWhoMayReadThem(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir /organs/liver/a/b -p; mkdir /organs/liver/c; mkdir /organs/kidney; put /organs/liver/f x")
	l.prepare("mv /organs/liver/c /organs/liver/moved")
	for i := range 128 {
		l.prepare("mkdir /organs/liver/a/b/%d", i)
	}
	h := l.holder("r:/organs/liver")
	ask := func(path string) *api.Stats {
		stat := &api.Stat{Paths: []string{path}, Nearby: true}
		return l.ask(h, &api.Request{Request: &api.Request_Stat{Stat: stat}}).GetStats()
	}
	for path, want := range map[string][]string{
		"/organs/liver":      {"/organs/liver", "/organs/liver/a", "/organs/liver/moved", "/organs/liver/a/b"},
		"/organs/liver/f":    nil,
		"/organs/liver/none": nil,
		"/organs":            nil,
		"/":                  nil,
	} {
		var shown []string
		for _, found := range ask(path).GetDirectories() {
			shown = append(shown, found.GetPath())
			if alone := ask(found.GetPath()).GetFound()[0].GetEntry(); !bytes.Equal(alone.GetId(), found.GetEntry().GetId()) {
				t.Errorf("it is shown %v, and by itself %v", found, alone)
			}
		}
		if !slices.Equal(shown, want) {
			t.Errorf("with %s it is shown %q, and not %q", path, shown, want)
		}
	}
}

func TestVouchingShowsNoMoreThanLookupsWould(t *testing.T) {
	l := newLab(t)
	settled := l.prepare("mkdir /organs/liver/a/b -p; mkdir /organs/kidney/c -p")
	l.prepare("mkdir /organs/liver/young/d -p; mkdir /organs/liver/a/young")
	h := l.holder("r:/organs/liver")
	for path, want := range map[string][]string{
		"/organs/liver":       {"/organs/liver", "/organs/liver/a", "/organs/liver/a/b"},
		"/organs/liver/young": nil,
		"/organs":             nil,
	} {
		stat := &api.Stat{Paths: []string{path}, Settled: settled}
		stats := l.ask(h, &api.Request{Request: &api.Request_Stat{Stat: stat}}).GetStats()
		var shown []string
		for _, found := range stats.GetDirectories() {
			if shown = append(shown, found.GetPath()); !found.GetVouched() {
				t.Errorf("it is shown %v", found)
			}
		}
		if vouched := stats.GetFound()[0].GetVouched(); !slices.Equal(shown, want) || vouched == (path == "/organs/liver/young") {
			t.Errorf("with %s it is shown %q, and not %q; that itself is vouched for: %v", path, shown, want, vouched)
		}
	}
}
