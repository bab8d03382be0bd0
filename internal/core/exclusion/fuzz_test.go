package exclusion

import (
	"bytes"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// FuzzList covers the formats of 0.8.0, 0.7.0 and 0.6.0. Whatever one of them reads can judge a machine, and be stored again.
func FuzzList(f *testing.F) {
	sample := exclusions{from: 3, to: 9, gone: slots{1}, vacant: slots{2, 700}, changed: slots{4, 5}, tags: []tag{{1}}, cutOffs: []cutOff{{1, 2, 8}}, pages: slots{0}}
	f.Add(codec.Encode(&List{[]exclusions{sample}}), uint32(5))
	f.Add(append([]byte{1}, codec.Encode((*untagged)(&sample))...), uint32(2))
	f.Add(codec.Encode(codec.Func(sample.codeWhole)), uint32(1))
	f.Fuzz(func(t *testing.T, data []byte, slot uint32) {
		for _, format := range []func(*List, *codec.Coder){(*List).Code, (*List).DecodeUntagged, (*List).DecodeSingle} {
			var list, again List
			if codec.Decode(data, codec.Func(func(c *codec.Coder) { format(&list, c) })) != nil {
				continue
			}
			for _, record := range list.records {
				_ = record.denies(&trust.Credential{Slot: slot}) // it must not panic
			}
			stored := codec.Encode(&list)
			if err := codec.Decode(stored, &again); err != nil || !bytes.Equal(codec.Encode(&again), stored) {
				t.Errorf("%+v comes back as %+v: %v", list, again, err)
			}
		}
	})
}
