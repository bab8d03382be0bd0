package agent_test

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/sim/simtest"
)

func TestADepotWhoseRootsBothFreezeIsCalledAndHearsDenials(t *testing.T) {
	w := newWAN(t, 1, 2)
	caller, york := w.leaf("leeds", "easy"), w.hidden("york", 8)
	york[0].m.node.Pause()
	york[1].m.node.Pause()
	must(w.relays[0].m.Deny(w.denialOf(0, york[7].m)))
	gap := w.stream(caller, york[6], 15*time.Second)
	if caller.got == 0 || york[6].m.Denials().Len() == 0 {
		t.Fatal("the depot has not replaced its roots")
	}
	simtest.ExpectFault(t, gap > 5*time.Second, fmt.Sprint("no reply for ", gap))
}

func TestAHailEvensOutTwoPeersAtARoundTripThatNoLinkBears(t *testing.T) {
	if talksAfterAHail(t, 6*time.Second) {
		t.Error("the revoked machine still talks")
	}
}

// This is an expected failure. Both ends give a handshake up after 10 s of silence.
func TestAHailEvensOutTwoPeersAtARoundTripOfOverTenSeconds(t *testing.T) {
	simtest.ExpectFault(t, talksAfterAHail(t, 11*time.Second), "the revoked machine still talks")
}

func talksAfterAHail(t *testing.T, roundTrip time.Duration) bool {
	f, till, stolen, office, absent := cutOffDepot(t, 0)
	f.talk(office, till)
	office.node.Sheds, till.node.Sheds = func() bool { return true }, func() bool { return true }
	f.world.Run(10 * time.Second)
	f.know(office, stolen, absent, 10, 0)
	f.world.Run(20 * time.Second)
	if !f.send(stolen, till) {
		t.Fatal("the till has heard before its hail")
	}
	office.node.Distance, office.node.Sheds, till.node.Sheds = roundTrip/2, nil, nil
	hail(till, office)
	f.world.Run(10 * roundTrip)
	return f.send(stolen, till)
}

func TestAHailEvensOutTwoPeersAtRoundTripsThatOnlyAPatientDialBears(t *testing.T) {
	for _, slowDatagrams := range []bool{true, false} {
		evenOutSlowly(t, slowDatagrams, 5*time.Second, 6*time.Second, 9*time.Second)
	}
}
