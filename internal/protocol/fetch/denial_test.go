package fetch_test

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/fetch"
)

func TestTheTopOfTheTreeFetchesADenialOfAThousandInOneRoundTrip(t *testing.T) {
	r := newRig(t)
	denial := r.offer("replica", fetch.Lead, fetch.OfDenial(trust.Hash{1}, largeBlock().Body[:37_000]))
	trusttest.Must(r, r.exchange(nil))
	if r.Complete() != denial {
		t.Fatalf("one round trip brought %v", r.received)
	}
}
