package replica

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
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

func TestASignersRecordsGrowNoFasterThanItsAdmissions(t *testing.T) {
	const size = 500
	for name, u := range map[string]trust.Update{
		"admissions":        {Kind: trust.KindAdmit, Admissions: make([]trust.Admission, size)},
		"tokens":            trust.NewRecord(&trust.TokenBatch{Tokens: make([]trust.TokenTerms, size)}),
		"depots of permits": trust.NewRecord(&trust.Permit{Depots: make([]string, size)}),
	} {
		l, allowed := newLimiter(Limits{}), 0
		for now := time.Duration(0); now <= 10*time.Second; now += time.Second {
			for l.allowAuthor(now, &u) {
				allowed += size
			}
		}
		if allowed != 50_000+10*2000 {
			t.Errorf("one signer had %d %s in 10 s", allowed, name)
		}
	}
}
