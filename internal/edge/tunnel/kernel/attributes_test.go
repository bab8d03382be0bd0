package kernel

import (
	"bytes"
	"testing"

	nl "github.com/mdlayher/netlink"
)

func FuzzAnAttributeIsFoundWhereTheLibraryPutIt(f *testing.F) {
	f.Add([]byte("odd"), []byte("value"))
	f.Add([]byte{}, []byte{})
	f.Add([]byte{3, 0, 1, 0}, []byte{200, 0, 1, 0, 9})
	f.Fuzz(func(t *testing.T, before, value []byte) {
		_ = attribute(before, 1, 1) // any bytes are safe to read
		outer := nl.NewAttributeEncoder()
		outer.Bytes(1, before)
		outer.Nested(2, func(inner *nl.AttributeEncoder) error {
			inner.Bytes(1, before)
			inner.Bytes(3|nl.NetByteOrder, value)
			return nil
		})
		data, err := outer.Encode()
		if err != nil || len(data) > 1<<15 {
			t.Skip("the values are too long")
		}
		if got := attribute(data, 2, 3); got == nil || !bytes.Equal(got, value) {
			t.Errorf("found %x for %x", got, value)
		}
		if attribute(data, 2, 4) != nil || attribute(data[:len(data)-1], 2, 3) != nil {
			t.Error("found an attribute that is absent or cut short")
		}
	})
}
