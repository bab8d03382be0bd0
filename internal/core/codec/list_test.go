package codec_test

import (
	"runtime"
	"testing"

	"meshlock/internal/core/codec"
)

// A flood of long lists outruns the collector if each leaves several times its size behind.
func TestDecodingALongListLeavesLittleGarbage(t *testing.T) {
	list := make([][128]byte, 1<<14)
	coded := codec.Func(func(c *codec.Coder) {
		codec.ListOf(c, &list, 1<<14, func(c *codec.Coder, element *[128]byte) { c.Fixed(element[:]) })
	})
	data := codec.Encode(coded)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := codec.Decode(data, coded)
	runtime.ReadMemStats(&after)
	if spent := int(after.TotalAlloc - before.TotalAlloc); err != nil || spent > 2*len(data) {
		t.Fatalf("allocated %d bytes for %d, and got %v", spent, len(data), err)
	}
}
