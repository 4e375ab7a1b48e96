package api

import (
	"fmt"
	"strings"
)

// Kind is for a trial.
func (w *Write) Kind() string {
	if len(w.GetOps()) == 0 {
		return "renew"
	}
	if s := w.Ops[0].GetPatch().GetSave(); s != nil {
		return strings.ToLower(s.GetStage().String())
	}
	return strings.ToLower(strings.TrimPrefix(fmt.Sprintf("%T", w.Ops[0].GetOp()), "*api.Op_"))
}
