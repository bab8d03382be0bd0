package wire_test

import (
	"bytes"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

func TestARefusalKeepsItsReleasedEncoding(t *testing.T) {
	for m, number := range map[wire.TurnedAway][]byte{
		{Height: 7, Reason: "why"}:                               {0},
		{Height: 7, Reason: "why", Refusal: trust.ErrNotCurrent}: {byte(trust.ErrNotCurrent)},
		{Height: 7, Reason: "why", NotReady: true}:               {0xff, 1},
	} {
		want := bytes.Join([][]byte{make([]byte, 16), {7}, number, []byte("\x03why")}, nil)
		var read wire.TurnedAway
		if err := codec.Decode(want, &read); err != nil || read != m || !bytes.Equal(codec.Encode(&m), want) {
			t.Errorf("%+v is coded as %x, and %x is read as %+v: %v", m, codec.Encode(&m), want, read, err)
		}
	}
}
