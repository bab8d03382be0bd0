package daemon

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/replica"
	"meshlock/internal/role/signer"
	"meshlock/internal/sim"
)

func TestAPermitFromASlowHostLastsItsLifetimeByTheNetworksClock(t *testing.T) {
	const day = 24 * time.Hour
	network, world := trusttest.New(1, 4), sim.NewWorld(1)
	for _, at := range network.State.Authority().Coordinators {
		world.Add(at.Address, netip.MustParseAddrPort(at.Address), at.Key, func(env node.Env) error {
			_, err := replica.Start(env, replica.Config{Key: at.Key, DB: kvtest.NewMemory(), Genesis: network.Genesis})
			return err
		})
	}
	var nodes []*sim.Node
	var roles []*signer.Signer
	for _, keys := range network.Signers {
		nodes = append(nodes, world.Add("signer", netip.AddrPort{}, keys.Sealing.Public(), func(env node.Env) error {
			role, err := signer.Start(env, signer.Config{Signing: keys.Signing, Sealing: keys.Sealing, DB: kvtest.NewMemory(), Genesis: network.Genesis})
			roles = append(roles, role)
			return err
		}))
	}
	nodes[0].Skew = -3 * day
	world.Run(time.Minute)

	// This host carries the desk's call to the slow signer, and moves the world on while that asks the time.
	h := trusttest.Must(host.New(host.Config{Key: network.Signers[0].Sealing}))
	defer h.Stop()
	desk := &permitDesk{
		signer: &supervisor[signerRole]{current: &life[signerRole]{host: h, role: &keeper[*signer.Signer]{role: roles[0]}}},
	}
	asked, added := nodes[1].Env().Now(), make(chan struct{})
	var terms control.CreatedPermit
	var err error
	go func() {
		defer close(added)
		terms, err = desk.create(t.Context(), control.NewPermit{Permit: control.Permit{Label: "imaging", PerDay: 1, TokenLifetime: time.Hour}, Lifetime: day, RequestKey: "first"})
	}()
	for waiting := true; waiting; {
		select {
		case <-added:
			waiting = false
		case <-time.After(time.Millisecond):
			moved := make(chan struct{})
			h.Post(func() { world.Run(time.Millisecond); close(moved) })
			<-moved
		}
	}
	if dated := terms.Expires.Add(-day); err != nil || dated.Before(asked.Add(-2*time.Second)) || dated.After(nodes[1].Env().Now()) {
		t.Errorf("a permit for a day that was asked for at %v expires at %v: %v", asked, terms.Expires, err)
	}
}
