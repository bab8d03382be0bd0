package ledger

import (
	"bytes"
	"encoding/binary"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

func FuzzFormerRow(f *testing.F) {
	read := func(encoding []byte, m *Machine) error {
		return decodeFormer(nil, binary.BigEndian.AppendUint32(bytes.Clone(encoding), checksum(nil, encoding)), m)
	}
	credential := &trust.Credential{Subject: trust.Subject{Name: "till", Depot: "leeds"}, Admitted: 1, Vouched: 1}
	seed := codec.Encode(&Machine{Credential: credential, End: &End{Kind: trust.KindLeave, Height: 3}})
	if err := read(seed, new(Machine)); err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, row []byte) {
		var first, second Machine
		if read(row, &first) != nil {
			return
		}
		stored := codec.Encode(&first)
		if err := read(stored, &second); err != nil || !bytes.Equal(codec.Encode(&second), stored) {
			t.Errorf("%+v comes back as %+v: %v", first, second, err)
		}
	})
}
