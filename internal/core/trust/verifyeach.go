package trust

// A SignedStatement is a signature that is still to be checked, with what it is said to sign.
type SignedStatement struct {
	Key       PublicKey
	Statement Statement
	Signature Signature
}

// VerifyEach gives the verdict of Verify on each signature. It takes under half the time if all are good.
func (v *Verifier) VerifyEach(statements []SignedStatement) (good []bool) {
	signatures := make([]signed, len(statements))
	for i, s := range statements {
		signatures[i] = signed{key: s.Key, statement: s.Statement, signature: s.Signature}
	}
	allGood := v.all(signatures)
	good = make([]bool, len(signatures))
	for i := range signatures {
		good[i] = allGood || v.one(&signatures[i])
	}
	return good
}
