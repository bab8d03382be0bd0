package lane

import (
	"bytes"
	"testing"
)

func TestAKnockOpensOnlyUnchangedAndWithItsKey(t *testing.T) {
	key, knock := &[32]byte{1}, Knock{Echo: true, Tag: MaxTag - 1, Number: 7, Cookie: [8]byte{9}}
	datagram := knock.Seal(key)
	if got, genuine := OpenKnock(datagram, key); !genuine || got != knock || IsWireGuard(datagram) {
		t.Fatalf("got %+v, %v", got, genuine)
	}
	if _, genuine := OpenKnock(datagram, &[32]byte{2}); genuine {
		t.Error("another key opens it")
	}
	for i := range datagram {
		changed := bytes.Clone(datagram)
		changed[i] ^= 1
		if _, genuine := OpenKnock(changed, key); genuine {
			t.Errorf("byte %d is not covered", i)
		}
	}
}

func FuzzKnock(f *testing.F) {
	key := &[32]byte{1}
	f.Add(Knock{Tag: 5, Number: 1}.Seal(key))
	f.Add([]byte{4, 1})
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if knock, genuine := OpenKnock(datagram, key); genuine && (!bytes.Equal(knock.Seal(key), datagram) || knock.Tag != TagOf(datagram)) {
			t.Errorf("%x opens as %+v", datagram, knock)
		}
	})
}
