package lobby

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener that always has another connection, whose far end sends for ever.
type pipes struct{ net.Listener }

func (pipes) Accept() (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		for {
			if _, err := far.Write(make([]byte, 100)); err != nil {
				return
			}
		}
	}()
	return near, nil
}

func accept(t *testing.T, l net.Listener) net.Conn {
	c, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func isOpen(c net.Conn) bool {
	synctest.Wait()
	_, err := c.Read(make([]byte, 1))
	return err == nil
}

func TestAFullLobbyEvictsItsOldestAfterTheGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := Listen(pipes{}, Limits{Connections: 2}), time.Now()
		admitted := accept(t, l)
		Admit(admitted.LocalAddr())
		oldest, younger := accept(t, l), accept(t, l)
		Renew(oldest.LocalAddr())
		newest := accept(t, l)
		if waited := time.Since(start); waited != time.Second {
			t.Errorf("the newcomer waited %v", waited)
		}
		if isOpen(oldest) || !isOpen(younger) || !isOpen(newest) || !isOpen(admitted) {
			t.Error("only the oldest stranger should have been closed")
		}
	})
}

func TestAnAdmissionMakesRoomAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := Listen(pipes{}, Limits{Connections: 1}), time.Now()
		first := accept(t, l)
		time.AfterFunc(time.Millisecond, func() { Admit(first.LocalAddr()) })
		accept(t, l)
		if waited := time.Since(start); waited != time.Millisecond || !isOpen(first) {
			t.Errorf("the newcomer waited %v", waited)
		}
	})
}

func TestOnlyAStrangerRunsOutOfTimeAndBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := Listen(pipes{}, Limits{Bytes: 1050})
		talker, silent, renewed, admitted := accept(t, l), accept(t, l), accept(t, l), accept(t, l)
		Admit(admitted.LocalAddr())
		if n, _ := io.CopyN(io.Discard, talker, 1<<20); n != 1050 {
			t.Errorf("read %d bytes of a stranger", n)
		}
		time.Sleep(20 * time.Second)
		Renew(renewed.LocalAddr())
		time.Sleep(20 * time.Second)
		if isOpen(silent) || !isOpen(renewed) {
			t.Error("only the connection that was not renewed should have been closed")
		}
		if _, err := io.CopyN(io.Discard, admitted, 1<<20); err != nil {
			t.Error(err)
		}
	})
}

func TestAConnectionWaitsWhileItsCredentialIsLookedUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := Listen(pipes{}, Limits{Bytes: 1050})
		found, unknown := accept(t, l), accept(t, l)
		Expect(found.LocalAddr())
		time.AfterFunc(5*time.Second, func() { Admit(found.LocalAddr()) })
		if _, err := io.CopyN(io.Discard, found, 1<<20); err != nil {
			t.Error(err)
		}
		start := time.Now()
		time.AfterFunc(5*time.Second, Expect(unknown.LocalAddr()))
		if n, _ := io.CopyN(io.Discard, unknown, 1<<20); n != 1050 || time.Since(start) > 7*time.Second {
			t.Errorf("read %d bytes of a stranger, and closed it after %v", n, time.Since(start))
		}
	})
}
