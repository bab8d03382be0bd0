package worker

import (
	"crypto/rand"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/host"
)

func TestAStalledMachineKeepsNoTurn(t *testing.T) {
	only := new(turns)
	only.arrived.L = &only.mu
	go only.serve()
	var hosts [2]*crowdedHost
	for i := range hosts {
		h, err := host.New(host.Config{Key: trust.GenerateKey(rand.Reader)})
		if err != nil {
			t.Fatal(err)
		}
		defer h.Stop()
		hosts[i] = &crowdedHost{Host: h, turns: only, stalls: new(stalls)}
	}
	slow, healthy := hosts[0], hosts[1]
	for _, stallsFirst := range []bool{false, true} {
		synced, done := make(chan struct{}), make(chan struct{})
		if stallsFirst {
			slow.stalls.begin()
		}
		slow.Post(func() {
			if !stallsFirst {
				slow.stalls.begin()
			}
			<-synced
			slow.stalls.end()
			close(done)
		})
		healthy.Post(func() { close(synced) })
		<-done
		_ = slow.Do(func() {}) // its turn is over
	}
}
