package sendqueue

import (
	"errors"
	"slices"
	"testing"
)

func TestWhatAccumulatesGoesOutInOrderInBoundedFrames(t *testing.T) {
	const half = frameBytes / 2
	o, stop := New(func(size int) int { return size }), errors.New("stop")
	o.Put()
	var frames [][]int
	err := o.Drain(t.Context(), func(frame []int) error {
		switch frames = append(frames, slices.Clone(frame)); len(frames) {
		case 1:
			o.Put(1, half)
			o.Put(half+1, 2, 3)
		case 3:
			return stop
		}
		return nil
	})
	if want := [][]int{{}, {1, half, half + 1}, {2, 3}}; !errors.Is(err, stop) || !slices.EqualFunc(frames, want, slices.Equal) {
		t.Errorf("got %v and %v, want %v", frames, err, want)
	}
}
