package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// half answers a read of a file of two bytes with the one at its offset, which is the number of the version.
func half(version uint64, read *api.Read) *api.Response {
	return &api.Response{Response: &api.Response_Content{Content: &api.Content{
		Version: version, Entry: &api.Entry{Kind: api.Kind_FILE, Size: 2},
		Parts: []*api.Part{{Offset: read.GetOffset(), Size: 1, Data: []byte{byte(version)}}},
	}}}
}

func TestAnOpenFileIsPinnedWellWithinTheHistory(t *testing.T) {
	for history, pins := range map[time.Duration]int{0: 0, 2 * time.Second: 1, 24 * time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t, "a")
			s.history = history
			s.answer = func(_ *actor, r *api.Request) *api.Response {
				if r.GetRead() != nil {
					return half(10, r.GetRead())
				}
				return applied(11)
			}
			f, err := s.dial().Open(t.Context(), "/f")
			ok(t, err)
			defer f.Close()
			time.Sleep(time.Second)
			if writes := s.received(); len(writes) != pins {
				t.Errorf("with a history of %v, the first second had %v", history, writes)
			}
		})
	}
}

// The file is replaced, and its version expires, between the requests for its two bytes.
func TestReadFileStartsAgainIfTheNewestVersionExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		newest := uint64(10)
		s.answer = func(_ *actor, r *api.Request) *api.Response {
			switch read := r.GetRead(); {
			case read == nil:
				found := []*api.Found{{Entry: &api.Entry{Changed: newest}}}
				return &api.Response{Response: &api.Response_Stats{Stats: &api.Stats{Version: newest, Found: found}}}
			case read.GetAt().GetNumber() == 10 && read.GetOffset() > 0:
				newest = 20
				return &api.Response{Response: &api.Response_Error{Error: api.Errorf(client.ErrExpired, "", "")}}
			case read.GetAt() != nil:
				return half(read.GetAt().GetNumber(), read)
			default:
				return half(newest, read)
			}
		}
		c := s.dial()
		data, info, err := c.ReadFile(t.Context(), "/f")
		ok(t, err)
		if string(data) != "\x14\x14" || info.Version != 20 {
			t.Errorf("got %v of version %d", data, info.Version)
		}
		_, _, err = c.At(10).ReadFile(t.Context(), "/f")
		wantCode(t, err, client.ErrExpired)
	})
}

// Otherwise a read that ends at the wrong moment would keep its version for minutes.
func TestAPinThatIsGrantedAfterItsReadHasEndedIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.history = 2 * time.Second
		answer := failed(client.ErrUnknown)
		s.answer = func(_ *actor, r *api.Request) *api.Response {
			if r.GetRead() != nil {
				return half(10, r.GetRead())
			}
			return answer
		}
		f, err := s.dial().Open(t.Context(), "/f")
		ok(t, err)
		time.Sleep(time.Second)
		ok(t, f.Close())
		s.locked(func() { answer = applied(11) })
		time.Sleep(time.Second)
		writes := s.received()
		if last := writes[len(writes)-1]; last.Ops[0].GetDropLease() == nil {
			t.Errorf("the last write is %v", last)
		}
	})
}

// A tree that has been restored from a backup, or recovered with a loss, may use the number of the reader's version again.
func TestAnOpenFileIsNotReadFromAnotherWithItsVersionsNumber(t *testing.T) {
	for _, expired := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t, "a")
			changed := uint64(9)
			s.answer = func(_ *actor, r *api.Request) *api.Response {
				read := r.GetRead()
				switch {
				case read == nil:
					return found(20)
				case expired && read.GetAt().GetNumber() == 10 && changed != 9:
					return &api.Response{Response: &api.Response_Error{Error: api.Errorf(client.ErrExpired, "", "")}}
				}
				response := half(max(10, read.GetAt().GetNumber()), read)
				response.GetContent().Entry.Changed = changed
				return response
			}
			f, err := s.dial().Open(t.Context(), "/f")
			ok(t, err)
			defer f.Close()
			s.locked(func() { changed = 5 })
			_, err = f.ReadAt(make([]byte, 2), 0)
			wantCode(t, err, client.ErrExpired)
		})
	}
}

// The servers void a write that its client has given up only once nothing earlier of that client's is awaited.
func TestAReadsPinDoesNotKeepAnAbandonedWriteAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.history = time.Second
		answering := false
		s.answer = func(_ *actor, r *api.Request) *api.Response {
			if r.GetRead() != nil {
				return half(10, r.GetRead())
			}
			if answering && r.GetWrite().GetOps()[0].GetMkdir() != nil {
				return applied(11)
			}
			return nil
		}
		c := s.dial()
		f, err := c.Open(t.Context(), "/f")
		ok(t, err)
		time.Sleep(300 * time.Millisecond)
		f.Close()
		_, err = mkdir(within(t, 10*time.Millisecond), c)
		wantCode(t, err, client.ErrUnknown)

		s.locked(func() { answering = true })
		_, err = mkdir(t.Context(), c)
		ok(t, err)
		writes := s.received()
		if next := writes[len(writes)-1]; len(writes) != 3 || next.GetAwaited() != next.GetSequence() {
			t.Errorf("the abandoned write may yet follow the last of %v", writes)
		}
	})
}
