package agent_test

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
)

// hubs names relays that each follow the replica, and returns them in the order in which a depot uses them.
func (w *wan) hubs(count int, depot string) (ranked []*site) {
	for i := range count {
		w.relays = append(w.relays, w.depot(fmt.Sprint("hub-", i), 1, nil)...)
	}
	w.name(w.relays...)
	for _, r := range circuit.Ranked(&w.net.State.Sight, trust.DepotOf(depot)) {
		ranked = append(ranked, w.relayWith(r.Machine.Identity))
	}
	return ranked
}

func TestAMobileMachineThatLosesTwoRelaysGetsDenialsAndCallsAtOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(18) {
		lost := [][2]int{{0, 1}, {0, 2}, {1, 2}}[seed%3]
		roams := seed%2 == 0
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWAN(t, seed, 0)
			relays, caller := w.hubs(6, "york"), w.leaf("leeds", "easy")
			van, york := w.driver(4)
			w.keepFresh(30*time.Second + time.Duration(seed)*5*time.Second)
			w.strike(relays[lost[0]])
			w.strike(relays[lost[1]])
			callLimit := 10*roundTrip + time.Second
			if roams { // its traffic then waits for a second relay's word, or for the end of its survey
				van.roam()
				callLimit += time.Second
			}
			if took := w.timeDenial(relays, []*site{van}, york[2]); took > time.Second {
				t.Errorf("a denial took %v", took)
			}
			w.flows(caller, van, callLimit, "relayed")
		})
	}
}
