package replica

import (
	"net/netip"
	"testing"
)

func TestOneAddressCannotUseUpEveryStrangersRequests(t *testing.T) {
	l, flooder, machine := newLimiter(Limits{}), netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")
	allowed := 0
	for range 30_000 {
		if l.allowStranger(0, flooder, 100) {
			allowed++
		}
	}
	if allowed != 20_020 || !l.allowStranger(0, machine, 100) {
		t.Errorf("the flood had %d requests, and another address must still have one", allowed)
	}
}
