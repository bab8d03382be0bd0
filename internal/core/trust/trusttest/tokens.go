package trusttest

import "meshlock/internal/core/trust"

// Batch returns the record of one token for any depot.
func Batch(key trust.PublicKey, uses uint32) *trust.TokenBatch {
	return &trust.TokenBatch{Tokens: []trust.TokenTerms{{Key: key, Uses: uses}}}
}

// Token issues a token with a new key, and commits its record if the rules have records.
func (n *Network) Token(grant trust.Grant) *trust.Token {
	token := n.State.NewToken(n.Signers[grant.Issuer].Signing, trust.GenerateKey(n.Entropy).Seed(), grant)
	if n.State.Authority().HasRecords() {
		terms := trust.TokenTerms{Key: token.Grant.Key, Uses: grant.Uses, Depot: grant.Depot, Expires: grant.Expires}
		n.Commit(n.Record(grant.Issuer, &trust.TokenBatch{Tokens: []trust.TokenTerms{terms}}))
	}
	return token
}

// EnrolBacked has one signer admit a new machine on another's new token.
func (n *Network) EnrolBacked(issuer, voucher trust.SignerID, depot string) *Machine {
	token, m := n.Token(trust.Grant{Issuer: issuer, Uses: 1}), n.NewMachine(depot)
	recorded, _ := n.Directory.Registry.Token(token.Grant.Key)
	u := n.Admit(voucher, m)
	a := &u.Admissions[0]
	a.Token, a.TokenUses, a.Proof = token.Grant.Key, 1, token.Request(m.Application).Signature
	a.Backers = n.Directory.Registry.Backers(&n.State.Trail, voucher, recorded)
	n.Commit(n.Sign(voucher, u))
	return m
}
