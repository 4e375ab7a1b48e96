package fsck

import (
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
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
func (w *walk) eachCopy(id block.PackID, inspect func(key string) error) error {
	keys := w.copies(id)
	var failures []error
	for _, key := range keys {
		switch err := inspect(key); {
		case errors.Is(err, api.Code_CORRUPT):
			failures = append(failures, err)
		case err != nil:
			return err
		}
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
