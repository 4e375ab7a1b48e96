package access_test

import (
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
