package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/client"
)

func TestAPinIsRenewedUntilItHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.inTurn(applied(11), failed(client.ErrDenied), applied(12), failed(client.ErrExpired))
		_, err := s.dial().Pin(t.Context(), 0)
		ok(t, err)
		time.Sleep(time.Hour)
		if writes := s.received(); len(writes) != 4 {
			t.Fatalf("want a pin taken and three renewals; got %v", writes)
		}
	})
}
