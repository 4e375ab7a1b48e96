package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func TestAFirstTryThatABusyFileMayHaveForgottenIsSentUntilItIsApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		version := uint64(10)
		s.answer = func(*actor, *api.Request) *api.Response {
			version++
			if version == 20 {
				return applied(version)
			}
			refusal := outcome(version, client.ErrExpired)
			refusal.GetOutcome().Error.Detail = api.ForgottenWriter
			return refusal
		}
		w := s.dial().NewWriter(t.Context(), "/log", 7, 1, client.WriterOptions{})
		defer w.Close()
		_, err := w.Append([]byte("a line"))
		ok(t, err)
		_, err = w.Sync()
		ok(t, err)
	})
}

func TestTheSavesOfManySmallFilesCopyABoundedNumberOfBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget = 8 << 20
		s := newStage(t, "a")
		s.inTurn(nil)
		c := s.dial(func(c *client.Config) { c.Budget = client.NewBudget(budget) })
		for range 100 {
			go func() {
				w := c.NewWriter(t.Context(), "/log", 0, 0, client.WriterOptions{})
				defer w.Close()
				_, _ = w.Append(make([]byte, api.MaxInline))
				_, _ = w.Sync()
			}()
		}
		time.Sleep(time.Second)
		if sent := len(s.received()); sent == 0 || sent*api.MaxInline > budget/8 {
			t.Errorf("%d saves are on their way", sent)
		}
	})
}
