package commit

import "github.com/coppicefs/coppice/api"

func (tx transaction) noteSweep(note *api.NoteSweep) error {
	changes, err := tx.draft.Catalog().NoteSweep(tx.GetWho(), note, tx.commit.Number, tx.commit.TimeMs)
	if err != nil {
		return err
	}
	return tx.draft.Set(changes...)
}
