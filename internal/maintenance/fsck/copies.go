package fsck

import (
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// sparedError is damage to something of which there is another copy, and a good one.
type sparedError struct{ error }

func (e sparedError) Unwrap() error { return e.error }

// copies returns the keys that a pack should have. An old one has only its first, until the store shows a second.
func (w *walk) copies(id block.PackID) []string {
	keys := w.Layout.Copies(id)
	if len(keys) == 1 {
		return keys
	}
	// If the catalog cannot say, to look for a spare in vain does less harm than to overlook one.
	if old, err := w.catalog().PredatesCopies(id); err != nil || !old || !w.hadSingles() {
		return keys
	}
	doubled, known := w.doubled.GetIfPresent(id)
	if !known {
		_, err := w.Store.Head(w.ctx, keys[1])
		doubled, _ = w.doubled.SetIfAbsent(id, err == nil)
	}
	if !doubled {
		return keys[:1]
	}
	return keys
}

// eachCopy calls inspect with each key of a pack. If some copy passes, it reports the damage
// to the others as spared. Otherwise it returns the damage to the first, for the caller to judge.
// A copy that the store does not answer for is not damaged, but fails the call unless another passes.
func (w *walk) eachCopy(id block.PackID, inspect func(key string) error) error {
	keys := w.copies(id)
	var failures []error
	var unanswered error
	passed := false
	for _, key := range keys {
		switch err := w.unlessSilent(keys, key, inspect); {
		case err == nil:
			passed = true
		case errors.Is(err, api.Code_CORRUPT):
			failures = append(failures, err)
		case errors.Is(err, objstore.ErrUnanswered):
			unanswered = err
		default:
			return err
		}
	}
	if unanswered != nil && (!passed || w.ctx.Err() != nil) {
		return unanswered
	}
	if len(failures) == len(keys) {
		return w.noneGood(id, failures)
	}
	for _, failure := range failures {
		if err := w.judge("", sparedError{failure}); err != nil {
			return err
		}
	}
	return nil
}

// unlessSilent calls inspect with one of the keys of a pack. If there are two, and the store does not answer for this one, it is not asked again.
func (w *walk) unlessSilent(keys []string, key string, inspect func(key string) error) error {
	if err, ok := w.silent.Load(key); ok {
		return err.(error)
	}
	err := inspect(key)
	if errors.Is(err, objstore.ErrUnanswered) && len(keys) > 1 && w.ctx.Err() == nil {
		w.silent.Store(key, err)
	}
	return err
}

// reportSilent tells of the copies that the store has not answered for, in a check that has done without them.
func (c *check) reportSilent() {
	for _, err := range c.silent.Range {
		c.send(&api.CheckReport{Report: &api.CheckReport_Damage{Damage: describe("a copy that was left out", "", sparedError{err.(error)})}})
	}
}

// noneGood returns the damage to the first copy. If that is of a block of the catalog, and the spare is missing, it reports the spare too.
// A repair would otherwise not know that the first is unfit to replace the spare, which may only be hidden.
func (w *walk) noneGood(id block.PackID, failures []error) error {
	for _, failure := range failures[1:] {
		if isLost(failure) && !isLost(failures[0]) && id.Kind == block.Catalog {
			if err := w.judge("", failure); err != nil {
				return err
			}
		}
	}
	return failures[0]
}

// hadSingles reports whether old packs could lack their second copies when the check first asked.
// Those that have been stored since may still be hidden.
func (c *check) hadSingles() bool {
	if c.singles.Load() {
		return true
	}
	single, _ := c.catalog().MayBeSingle(block.PackID{})
	c.singles.CompareAndSwap(false, single)
	return single
}
