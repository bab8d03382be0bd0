package trust

import "testing"

// Small-order and non-canonical points are where verifiers usually disagree.
// A machine that checks one signature must agree with one that checks a batch.
func TestSingleAndBatchVerificationAgree(t *testing.T) {
	identity, orderFour := [32]byte{1}, [32]byte{}
	nonCanonical := [32]byte{0: 0xee, 31: 0x7f}
	for i := 1; i < 31; i++ {
		nonCanonical[i] = 0xff
	}
	key, statement := NewKey([32]byte{7}), Statement("statement")
	good := signed{key: key.Public(), statement: statement, signature: key.Sign(statement)}
	for _, public := range [][32]byte{identity, orderFour, nonCanonical} {
		for _, r := range [][32]byte{identity, orderFour, nonCanonical} {
			for s, want := range map[[32]byte]bool{{}: true, {1}: false, {31: 0xff}: false} {
				for _, recurring := range []bool{false, true} {
					odd := signed{public, statement, Signature(append(r[:], s[:]...)), recurring}
					large := []signed{odd}
					for range 2 * MaxActiveSigners {
						large = append(large, good)
					}
					var v Verifier
					if one, two, many := v.all(large[:1]), v.all(large[:2]), v.all(large); one != want || two != want || many != want {
						t.Errorf("key %x, R %x, S %x: alone %v, in two %v, in many %v; want %v", public, r, s, one, two, many, want)
					}
				}
			}
		}
	}
}
