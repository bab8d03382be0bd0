package gate_test

import (
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/exclusion"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/agent/gate"
)

// The machine hears no denial. It gets only the sealed removal, and a disk that has no room for that gets an exclusion.
func TestA7APeerIsClosedIfItsTokensIssuerWasStolenAndNotIfThatRetired(t *testing.T) {
	for _, stolen := range []bool{false, true} {
		net := trusttest.New(1, 5)
		peer := net.EnrolBacked(3, 0, "north")
		k, stored, v, m := net.Credential(peer), net.State, viewOf(net), newMachine()
		m.meet(t, net, v, []*trusttest.Machine{peer})
		last, applied := v.Head, net.Commit(net.Remove(3, 1, 0, stolen))
		v.Head = &net.State.Sight
		if m.Review(v, gate.OfBlocks([]trust.Applied{applied}, last, v), nil); m.open[k.MeshAddress()] == stolen {
			t.Errorf("stolen is %v, and so is whether the tunnel is open", stolen)
		}
		var excluded exclusion.List
		trusttest.Must(0, codec.Decode(codec.Encode(new(exclusion.Between(stored, net.State, v.Head, nil))), &excluded))
		if err := excluded.Denies(&stored.Sight, k); (err != nil) != stolen {
			t.Errorf("stolen is %v, and the exclusion gives %v", stolen, err)
		}
	}
}
