package confirm_test

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func readyVoters(network *trusttest.Network) (voters []*sealing.Voter) {
	call := sealing.NewRollCall(network.Entropy, network.Verifier)
	for _, keys := range network.Signers {
		v := trusttest.Must(sealing.NewVoter(sealing.VoterConfig{Key: keys.Sealing, Verifier: network.Verifier}, network.State, nil))
		call.Add(network.State, new(v.Report(call.Nonce)))
		voters = append(voters, v)
	}
	for _, v := range voters {
		trusttest.Must(0, v.CatchUp(call, func() bool { return true }))
	}
	return voters
}

// Queries come at random, and signers answer after random delays. No query may rest on a report that is older than itself.
func TestQueriesShareOnlyRollCallsThatBeganAfterThem(t *testing.T) {
	network := trusttest.New(1, 4)
	voters := readyVoters(network)
	for seed := range uint64(10) {
		w := sim.NewWorld(seed)
		env := w.Add("asker", netip.AddrPort{}, trust.PublicKey{1}, func(node.Env) error { return nil }).Env()
		var roll *confirm.Roll
		var heardOf time.Duration // when the call that the latest report answers was first sent
		began, asks, silent := map[sealing.Nonce]time.Duration{}, 0, false
		roll = confirm.New(env, confirm.Config{
			Verifier: network.Verifier, Head: func() *trust.State { return network.State }, Outrun: func() bool { return false },
			Unconfirmed: func(uint64) error { return errors.New("unconfirmed") },
			Ask: func(call *wire.RollCall) {
				if _, known := began[call.Nonce]; !known {
					began[call.Nonce] = w.Elapsed()
				}
				asks++
				for _, v := range voters {
					env.After(node.Jitter(env, time.Millisecond, 400*time.Millisecond), func() {
						if heardOf = began[call.Nonce]; !silent {
							roll.Heard(new(v.Report(call.Nonce)))
						}
					})
				}
			},
		})
		const queries = 300
		confirmed := 0
		for range queries {
			asked := w.Elapsed()
			roll.Call(5*time.Second, func(err error) {
				if confirmed++; err != nil || heardOf < asked {
					t.Errorf("seed %d: a query of %v got %v from a roll call of %v", seed, asked, err, heardOf)
				}
			})
			w.Run(node.Jitter(env, time.Microsecond, 10*time.Millisecond))
		}
		if w.Run(time.Second); confirmed != queries || asks > 20 {
			t.Fatalf("seed %d: %d queries were answered, and the roll was called %d times", seed, confirmed, asks)
		}

		silent = true
		var patient, hasty []error
		roll.Call(time.Hour, func(err error) { patient = append(patient, err) })
		roll.Call(time.Second, func(err error) { hasty = append(hasty, err) })
		if w.Run(1300 * time.Millisecond); len(hasty) != 1 || hasty[0] == nil || patient != nil {
			t.Fatalf("seed %d: with no answers, queries got %v and %v", seed, hasty, patient)
		}
		silent = false
		if w.Run(time.Second); len(patient) != 1 || patient[0] != nil {
			t.Fatalf("seed %d: the patient query got %v", seed, patient)
		}
	}
}
