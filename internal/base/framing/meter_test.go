package framing

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"golang.org/x/net/http2"
)

func TestTheMeterTellsTinyFramesFromTinyMessages(t *testing.T) {
	encoded := func(size int) []byte {
		return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(size)), make([]byte, size)...)
	}
	for _, c := range []struct {
		name          string
		messages      []byte
		frame, pad    int
		wantsRefusing bool
	}{
		{name: "tiny messages", messages: bytes.Repeat(encoded(1), 1000), frame: 6},
		{name: "tiny messages across frames", messages: bytes.Repeat(encoded(9), 1000), frame: 3},
		{name: "padded tiny messages", messages: bytes.Repeat(encoded(1), 1000), frame: 6, pad: 7},
		{name: "a large message in segments", messages: encoded(1 << 20), frame: 500},
		{name: "a large message that looks like tiny ones", messages: encoded(1 << 16), frame: 5, wantsRefusing: true},
		{name: "a large message behind others", messages: append(bytes.Repeat(encoded(0), 1000), encoded(1<<16)...), frame: 20, pad: 1, wantsRefusing: true},
	} {
		wire := bytes.NewBufferString(http2.ClientPreface)
		frames := http2.NewFramer(wire, nil)
		var want int64
		for piece := range slices.Chunk(c.messages, c.frame) {
			for _, stream := range []uint32{1, 3} {
				var pad []byte
				if c.pad > 0 {
					pad = make([]byte, c.pad)
				}
				before := wire.Len()
				if err := frames.WriteDataPadded(stream, false, piece, pad); err != nil {
					t.Fatal(err)
				}
				want += int64(wire.Len() - before - http2HeaderSize)
			}
		}
		for _, read := range []int{1, 7, 32 << 10} {
			m := newMetered(nil, nil)
			var got int64
			refused := false
			for b := range slices.Chunk(wire.Bytes(), read) {
				n, err := m.count(b)
				got += n
				refused = refused || err != nil
			}
			if refused != c.wantsRefusing || !refused && (got != want || len(m.unfinished) > 0) {
				t.Errorf("%s, in reads of %d: refused %v, counted %d of %d, and left %d unfinished", c.name, read, refused, got, want, len(m.unfinished))
			}
		}
	}
}

// A client that is refused in the middle of its only message sends neither the rest nor a reset.
func TestTheMeterForgetsTheMessagesOfCallsThatTheServerHasEnded(t *testing.T) {
	m := newMetered(nil, nil)
	in, out := bytes.NewBufferString(http2.ClientPreface), new(bytes.Buffer)
	client, server := http2.NewFramer(in, nil), http2.NewFramer(out, nil)
	for call := range uint32(3 * maxUnfinished) {
		headers := http2.HeadersFrameParam{StreamID: 2*call + 1, BlockFragment: []byte{0}, EndHeaders: true}
		err := errors.Join(client.WriteHeaders(headers), client.WriteData(headers.StreamID, false, []byte{0, 0, 1, 0, 0, 'x'}))
		headers.EndStream = true
		if err = errors.Join(err, server.WriteHeaders(headers)); err != nil {
			t.Fatal(err)
		}
		if _, err := m.count(in.Next(in.Len())); err != nil {
			t.Fatalf("after %d calls: %v", call, err)
		}
		m.ledger.followWrites(out.Next(out.Len()))
	}
}

// Each sweep looks at every unfinished message, so it must make room for many more, however many calls are open.
func TestTheMeterDoesNotSweepForEachFrame(t *testing.T) {
	m := newMetered(nil, nil)
	in := bytes.NewBufferString(http2.ClientPreface)
	client := http2.NewFramer(in, nil)
	sweeps := 0
	for call := range uint32(3 * maxUnfinished) {
		var err error
		if call < maxUnfinished-8 {
			err = client.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*call + 1, BlockFragment: []byte{0}, EndHeaders: true})
		}
		err = errors.Join(err, client.WriteData(2*call+1, false, []byte{0}))
		before := len(m.unfinished)
		if _, refusal := m.count(in.Next(in.Len())); err != nil || refusal != nil {
			t.Fatal(err, refusal)
		}
		if len(m.unfinished) < before {
			sweeps++
		}
	}
	if sweeps == 0 || sweeps > 2 {
		t.Errorf("%d sweeps", sweeps)
	}
}
