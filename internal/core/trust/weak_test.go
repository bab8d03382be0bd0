package trust_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// aboveThePrime encodes 2^255 - 19 + n, which a lax reader takes for n.
func aboveThePrime(n int) [32]byte {
	key := [32]byte(bytes.Repeat([]byte{0xff}, 32))
	key[0], key[31] = byte(0xed+n), 0x7f
	return key
}

func TestEveryEncodingOfASmallOrderIsWeak(t *testing.T) {
	keys := []trust.PublicKey{aboveThePrime(0), aboveThePrime(1), {2}} // the last is no point
	nodeKeys := []trust.NodeKey{aboveThePrime(-1), aboveThePrime(0), aboveThePrime(1)}
	for _, point := range curve.EIGHT_TORSION {
		keys = append(keys, trust.PublicKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point)))
		nodeKeys = append(nodeKeys, trust.NodeKey(*curve.NewMontgomeryPoint().SetEdwards(point)))
	}
	for _, topBit := range []byte{0, 0x80} {
		for _, key := range keys {
			if key[31] ^= topBit; !key.Weak() {
				t.Errorf("key %s passes", key)
			}
		}
		for _, key := range nodeKeys {
			if key[31] ^= topBit; !key.Weak() {
				t.Errorf("node key %s passes", key)
			}
		}
	}
	n := trusttest.New(1, 1)
	for range 200 {
		if m := n.NewMachine("depot"); m.Application.Identity.Weak() || m.Application.NodeKey.Weak() {
			t.Fatalf("%+v is refused", m.Application)
		}
	}
}

// Under ZIP-215 the neutral point's signature of anything is that point, and zero.
var (
	neutralKey       = trust.PublicKey{1}
	neutralSignature = trust.Signature{1}
)

func TestAnApplicationWithAWeakKeyIsRefused(t *testing.T) {
	n := trusttest.New(1, 1)
	forged := n.NewMachine("depot").Application
	lowOrder := trust.NewApplication(n.ID, trust.GenerateKey(n.Entropy), "till", "depot", trust.NodeKey{1}, forged.Address)
	forged.Identity, forged.Signature = neutralKey, neutralSignature
	for _, application := range []trust.Application{forged, lowOrder} {
		if err := application.Check(n.Verifier, n.ID); !errors.Is(err, trust.ErrMalformed) {
			t.Errorf("got %v for %+v", err, application)
		}
	}
}

func TestAWeakKeyInTheLogStaysReadableAndCanBeRemoved(t *testing.T) {
	n := trusttest.New(1, 4, func(a *trust.Authority) { a.Coordinators[0].Key = neutralKey })
	weak := n.NewSigner()
	weak.SealingKey, weak.Votes = neutralKey, 0
	addition := n.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, weak) })
	if err := addition.CheckNewKeys(n.State.Authority()); !errors.Is(err, trust.ErrBadAuthority) {
		t.Fatalf("adding it: %v", err)
	}
	n.Commit(addition)
	removal := n.Remove(4, 0, 0, true)
	if err := removal.CheckNewKeys(n.State.Authority()); err != nil {
		t.Fatalf("removing it: %v", err)
	}
	n.Commit(removal)
	if _, _, err := n.Begin().Replay(n.Verifier, n.Blocks); err != nil {
		t.Fatal(err)
	}
}
