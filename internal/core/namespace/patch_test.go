package namespace_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// patcher passes the base of each of its patches on to the next.
type patcher struct {
	*history
	last *api.Patched
}

func (h *history) patcher() *patcher {
	h.next()
	return &patcher{h, &api.Patched{Base: h.version - 1}}
}

// save makes a patch, and checks whether that sent the former file to the trash.
func (p *patcher) save(text string, wantTrashed bool) {
	p.t.Helper()
	op := optest.Parse("patch " + text)
	op.GetPatch().Base = p.last.GetBase()
	op.GetPatch().BaseContent = p.last.GetBaseContent()
	effect, err := p.apply(op)
	must(p.t, err)
	p.last = effect.Patched
	if effect.Trash != wantTrashed || p.last.GetTrashed() != wantTrashed {
		p.t.Fatalf("patch %s: trashed is %v", text, effect.Trash)
	}
}

func TestOnlyOverwritingAnothersBytesFillsTheTrash(t *testing.T) {
	h := newHistory(t, 4)
	h.do("put /f 0123456789")
	a, b := h.patcher(), h.patcher()
	a.save("/f aa at=2", false)
	h.next()
	h.do("mv /f /g; mv /g /f; touch /f mtime=1")
	a.save("/f aaa at=2", false)
	h.next()

	b.save("/f b -append", false)
	b.save("/f b at=40", false)
	b.save("/f b at=20 size=50", true) // The gap of a small file is kept as zeros.
	h.next()
	b.save("/f bb at=2", false)
	h.next()

	a.save("/f a -append", false)
	h.next()
	a.save("/f size=3", true) // Its append did not show it what b had written.
	b.save("/f x at=0", true)
	h.next()
	a.save("/f y at=0", true) // b came after it within one version.
	a.save("/f z at=0 -trash", true)
	a.save("/f z -append -trash", false)
}

func TestTwoHalvesOfALargeFileBothStay(t *testing.T) {
	h := newHistory(t, 4)
	h.do("put /f")
	a, b := h.patcher(), h.patcher()
	b.save("/f second at=100000", false)
	a.save("/f first at=0", false)
	if got := h.read(h.stat("/f").Entry); !strings.HasPrefix(got, "first\x00") || got[100000:] != "second" {
		t.Errorf("the file holds %q", strings.ReplaceAll(got, "\x00", ""))
	}
}

func TestASmallFileStaysSmall(t *testing.T) {
	h := newHistory(t, 4)
	h.do("put /f %s", strings.Repeat("x", api.MaxInline-1))
	for _, step := range []struct {
		patch string
		want  namespace.Form
	}{{"y -append", namespace.Small}, {"z -append", namespace.Large}, {"size=100", namespace.Small}} {
		h.checkpoint()
		h.do("patch /f %s", step.patch)
		if got := h.stat("/f").Form; got != step.want {
			t.Errorf("after %s its form is %d, want %d", step.patch, got, step.want)
		}
	}
}

func TestAPatchKeepsToQuotasAndLimits(t *testing.T) {
	h := newHistory(t, 4)
	h.do("mkdir /q; put /q/f 12345; quota /q bytes=8 entries=1; patch /q/f 678 -append; patch /huge -create size=%d", api.MaxFile)
	for text, want := range map[string]api.Code{
		"patch /q/f 9 -append":                  api.Code_OVER_QUOTA,
		"patch /q/f size=9":                     api.Code_OVER_QUOTA,
		"patch /q/g -create":                    api.Code_OVER_QUOTA,
		"patch /q/f abcdefgh":                   api.Code_OK,
		"patch /huge x -append":                 api.Code_INVALID,
		"patch /huge x at=18446744073709551615": api.Code_INVALID,
	} {
		if _, err := h.apply(optest.Parse(text)); api.CodeOf(err) != want {
			t.Errorf("%s: got %v, want %v", text, err, want)
		}
	}
}

func TestAShortPatchCannotMakeALongChange(t *testing.T) {
	h := newHistory(t, 4)
	effect, err := h.apply(optest.Parse(fmt.Sprintf("patch /f -create size=%d", api.MaxInline)))
	must(t, err)
	if size := len(effect.Append(nil)); size > 100 {
		t.Errorf("the change takes %d bytes", size)
	}
	h.do("put /g %s", strings.Repeat("x", 60_000))
	effect, err = h.apply(optest.Parse("patch /g y -append"))
	must(t, err)
	if effect.Weight() < 60_000 {
		t.Errorf("a copy of the file weighs only %d", effect.Weight())
	}
}
