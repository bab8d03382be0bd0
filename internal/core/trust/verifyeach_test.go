package trust_test

import (
	"testing"

	"meshlock/internal/core/trust"
)

func TestVerifyEachFindsTheOneBadSignature(t *testing.T) {
	for _, size := range []int{0, 1, 2, 100} {
		for _, bad := range []int{-1, 0, size - 1} {
			statements := make([]trust.SignedStatement, size)
			for i := range statements {
				key, statement := trust.NewKey([32]byte{byte(i)}), trust.Statement{byte(i)}
				statements[i] = trust.SignedStatement{Key: key.Public(), Statement: statement, Signature: key.Sign(statement)}
				if i == bad {
					statements[i].Statement = trust.Statement("something else")
				}
			}
			for i, good := range new(trust.Verifier).VerifyEach(statements) {
				if good != (i != bad) {
					t.Errorf("of %d signatures, number %d is bad, and the verdict on %d is %v", size, bad, i, good)
				}
			}
		}
	}
}
