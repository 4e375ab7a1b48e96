package access_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// The right to write does not include the right to read. So what a patch is answered with must not tell what the file holds.
func TestAWriterCannotReadAFileByItsFingerprints(t *testing.T) {
	l := newLab(t)
	const secret = "BRCA1+"
	since := l.prepare("mkdir /inbox; put /inbox/result %s", secret)
	h := l.holder("w:/inbox")
	l.denied("reading", func() error { _, _, err := h.ReadFile(l.Context(), "/inbox/result"); return err }())

	stream, err := api.NewTreeClient(l.connect(h.Bearer())).Session(l.Context())
	l.ok(err)
	var sequence uint64
	patchAll := func(texts ...string) []*api.Patched {
		frame, first := new(api.Requests), sequence+1
		for i, text := range texts {
			request := rawWrite(since, nil, optest.Parse(text))
			sequence++
			request.Id, request.GetWrite().Sequence, request.GetWrite().Awaited = uint64(i), sequence, first
			frame.Requests = append(frame.Requests, request)
		}
		l.ok(stream.Send(frame))
		results := make([]*api.Patched, len(texts))
		for left := len(texts); left > 0; {
			answers, err := stream.Recv()
			l.ok(err)
			for _, answer := range answers.GetResponses() {
				results[answer.GetId()] = answer.GetOutcome().GetPatched()
				left--
			}
		}
		return results
	}

	// It cuts the file a byte at a time, and notes the fingerprint of each prefix.
	prefixes := make([]uint64, len(secret)+1)
	for size := len(secret); size > 0; size-- {
		prefixes[size] = patchAll(fmt.Sprintf("patch /inbox/result size=%d base=%d", size, uint64(1)<<60))[0].GetBaseContent()
	}
	// Then it compares each with those of files of its own.
	const alphabet = "0123456789+ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	learnt := ""
	for size := 1; size <= len(secret); size++ {
		var guesses []string
		for i, c := range alphabet {
			guesses = append(guesses, fmt.Sprintf("patch /inbox/guess.%d.%d %s%c -create", size, i, learnt, c))
		}
		for i, result := range patchAll(guesses...) {
			if result.GetBaseContent() != 0 && result.GetBaseContent() == prefixes[size] {
				learnt += alphabet[i : i+1]
				break
			}
		}
	}
	if len(learnt) > 2 && strings.HasPrefix(secret, learnt) {
		t.Errorf("a token that may only write has read %q", learnt)
	}
}

func TestAWriterIsNotToldTheTargetOfASymlink(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir /inbox")
	const target = "/patients/jane-doe"
	l.ok(failure(l.admin.Apply(l.Context(), &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: "/inbox/link", Content: &api.Put_Target{Target: target}}}})))
	if err := l.do(l.holder("w:/inbox").Client, "patch /inbox/link"); err != nil && strings.Contains(err.Error(), target) {
		t.Errorf("a token that may only write is told: %v", err)
	}
}

func TestAWriterCannotConfirmAGuessByItsFingerprint(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir /inbox; mkdir /own; put /inbox/result yes")
	h := l.holder("w:/inbox rw:/own")
	_, guess, err := h.Begin().Add(optest.Parse("patch /own/guess yes -create")).CommitPatch(l.Context())
	l.ok(err)
	_, got, err := h.Begin().Patch(&api.Patch{Path: "/inbox/result", BaseContent: guess.GetBaseContent()}).CommitPatch(l.Context())
	l.ok(err)
	if guess.GetBaseContent() == 0 || !got.GetUnseen() {
		t.Errorf("the guess {%v} was answered with {%v}", guess, got)
	}
}
