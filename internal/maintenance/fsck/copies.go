package fsck

import (
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// sparedError is damage to something of which there is another copy, and a good one.
type sparedError struct{ error }

func (e sparedError) Unwrap() error { return e.error }

// copies returns the keys that a pack should have. One from before the tree had spares has only its first.
func (c *check) copies(id block.PackID) []string {
	keys := c.Layout.Copies(id)
	if len(keys) == 1 {
		return keys
	}
	from, err := catalog.Settings.Get(c.catalog(), catalog.SparesFromKey)
	if err == nil && (from.Value == nil || id.Number < from.Value.GetValue()) {
		return keys[:1]
	}
	return keys // If the catalog cannot say, to look for a spare in vain does less harm than to overlook one.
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
	_, firstMissing := errors.AsType[missingError](failures[0])
	for _, failure := range failures[1:] {
		if _, missing := errors.AsType[missingError](failure); missing && !firstMissing && id.Kind == block.Catalog {
			if err := w.judge("", failure); err != nil {
				return err
			}
		}
	}
	return failures[0]
}
