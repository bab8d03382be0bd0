package main

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// TestMain lets the test binary stand in for the program when the conductor starts it.
func TestMain(m *testing.M) {
	if slices.Contains(os.Args, "-conductor") {
		main()
		return
	}
	os.Exit(m.Run())
}

func TestEveryMachineGivesASampleNoSoonerThanTheNetworkAllows(t *testing.T) {
	for _, sys := range []system{etcdDirect, etcdProxy, etcdTwin} {
		t.Run(string(sys), func(t *testing.T) {
			t.Parallel()
			s := newCase(wan, leastMachines, 1)
			s.Duration, s.Load.Revocations, s.Network.RTT = 2, 2, []float64{200, 200}
			r, err := runEtcd(t.Context(), sys, s, t.TempDir())
			if err != nil || r.Enforced.Count != 4*leastMachines || r.Enforced.P50 < 100 {
				t.Errorf("got %+v, %v", r, err)
			}
		})
	}
}

func TestAFrozenProxyHoldsUpOnlyMachinesWithOneWatch(t *testing.T) {
	for sys, waits := range map[system]bool{etcdProxy: true, etcdTwin: false} {
		t.Run(string(sys), func(t *testing.T) {
			t.Parallel()
			s := newCase(frozenParent, leastMachines, 1)
			s.Duration, s.Load.Revocations, s.Events[0].At, s.Events[0].For = 2, 2, 0, 8
			r, err := runEtcd(t.Context(), sys, s, t.TempDir())
			if err != nil || r.Enforced.Max > 5000 != waits {
				t.Errorf("got %+v, %v", r, err)
			}
		})
	}
}

func TestAMachineRefusesAChangedUpdate(t *testing.T) {
	key := signerKey(0)
	v, err := newVerifier([]ed25519.PublicKey{ed25519.PublicKey(key[ed25519.SeedSize:])})
	if err != nil {
		t.Fatal(err)
	}
	for _, value := range [][]byte{sign(key, 0, 1), slices.Concat(sign(key, 0, 1), sign(key, 0, 2))} {
		if err := v.verify(value); err != nil {
			t.Errorf("%d good bytes: %v", len(value), err)
		}
		value[len(value)-ed25519.SignatureSize-1]++
		if err := v.verify(value); !errors.Is(err, errForged) {
			t.Errorf("%d bytes, of which one was changed: %v", len(value), err)
		}
	}
}

func TestTheLabTakesEveryCase(t *testing.T) {
	for _, name := range caseNames {
		if err := newCase(name, leastMachines, 1).Validate(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
