package control

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"meshlock/internal/core/codec"
)

func FuzzMachines(f *testing.F) {
	f.Add(codec.Encode(&Machines{{Name: "till"}}))
	f.Add(codec.Encode(&Machines{
		{Name: "till", Tags: []string{"scanner"}, Seen: &Seen{Last: time.Unix(5, 0), IdleSeconds: 7}},
		{Name: "lost", Revoked: &Revoked{Height: 3, By: []string{"alice"}, Note: &Note{}}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		// The list comes from the command's own daemon, and is allocated at once. A large count would only slow the search.
		count, _ := binary.Uvarint(data)
		var first, second Machines
		if count > uint64(len(data)) || codec.Decode(data, &first) != nil {
			return
		}
		sent := codec.Encode(&first)
		if err := codec.Decode(sent, &second); err != nil || !bytes.Equal(codec.Encode(&second), sent) {
			t.Errorf("%+v comes back as %+v: %v", first, second, err)
		}
	})
}
