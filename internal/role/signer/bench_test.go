package signer

import (
	"fmt"
	"net/netip"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/signer/shelf"
	"meshlock/internal/sim"
)

// BenchmarkFourApprovals is one revocation proposed and approved by 4 of 12
// signers in turn, each with a real disk, up to the moment of its submission.
func BenchmarkFourApprovals(b *testing.B) {
	net, world := trusttest.New(1, 12), sim.NewWorld(1)
	machines := net.Enrol(0, "depot", min(b.N, shelf.MaxCharged))
	signers := make([]*Signer, 4)
	for i := range signers {
		db, keys := trusttest.Must(kv.Open(b.TempDir())), net.Signers[i]
		defer db.Close()
		world.Add(fmt.Sprint(i), netip.AddrPort{}, keys.Sealing.Public(), func(env node.Env) (err error) {
			signers[i] = trusttest.Must(Start(env, Config{Signing: keys.Signing, Sealing: keys.Sealing, DB: db, Genesis: net.Genesis}))
			return signers[i].feed.Offer(net.Blocks)
		})
	}
	b.ResetTimer()
	for n := range b.N {
		target := net.Credential(machines[n%len(machines)]).Target()
		p := trusttest.Must(signers[0].Draft(Draft{Revoke: []trust.Target{target}}))
		for _, s := range signers {
			p = trusttest.Must(s.Approve(p)).Proposal
			s.shelf.Remove(s.shelf.All()[0]) // as if it had been sealed
		}
	}
}
