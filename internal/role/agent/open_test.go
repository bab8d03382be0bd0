package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/sim/simtest"
)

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
