package signer

import (
	"bytes"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
)

// This file has what the tests of tokens and permits do to a cluster, as the commands would.

type TokenSpec = admit.TokenSpec

func (c *cluster) issue(signer int, specs ...TokenSpec) *result[[]*trust.Token] {
	r := expect[[]*trust.Token](c)
	c.signers[signer].Book().IssueTokens(specs, func(tokens []*trust.Token, _ ledger.Receipt, err error) { r.done(tokens, err) })
	return r
}

func (c *cluster) depotToken(signer int, depot string) *trust.Token {
	return c.token(signer, TokenSpec{Uses: 9, Depot: depot, Lifetime: time.Hour})
}

// york returns a token of signer 3, and some machines that it has admitted.
func (c *cluster) york(machines int) (token *trust.Token, targets []trust.Target) {
	token = c.depotToken(3, "york")
	for range machines {
		targets = append(targets, c.joinNew(token, "york").must().Credential.Target())
	}
	c.settle()
	return token, targets
}

func (c *cluster) rest() {
	c.world.Run(10 * time.Second)
	c.settle()
}

func (c *cluster) end(signer int, w admit.Withdrawal) *result[ledger.Receipt] {
	r := expect[ledger.Receipt](c)
	c.signers[signer].Book().Withdraw(w, r.done)
	return r
}

func (c *cluster) withdraw(signer int, token *trust.Token) *result[ledger.Receipt] {
	return c.end(signer, admit.Withdrawal{Keys: []trust.PublicKey{token.Grant.Key}})
}

// endSoFar has a quorum confirm the height up to which a closure applies.
func (c *cluster) endSoFar(signer int, w admit.Withdrawal) *result[ledger.Receipt] {
	r, s := expect[ledger.Receipt](c), c.signers[signer].Signer
	s.ConfirmHead(patience, func(err error) {
		if err != nil {
			r.done(ledger.Receipt{}, err)
			return
		}
		w.Through = s.state().Height()
		s.Book().Withdraw(w, r.done)
	})
	return r
}

func (c *cluster) closeDepot(signer int, depot string) *result[ledger.Receipt] {
	return c.endSoFar(signer, admit.Withdrawal{Depots: []string{depot}})
}

// closureNow is the request that a command makes at a signer's present height.
func (c *cluster) closureNow(signer int, depots ...string) admit.Withdrawal {
	return admit.Withdrawal{Depots: depots, Through: c.signers[signer].state().Height()}
}

func (c *cluster) judge(signer int, token *trust.Token) admit.TokenInfo {
	return trusttest.Must(c.signers[signer].Book().JudgeTokens([]admit.Issued{{Grant: token.Grant, Height: token.Pin.Height}})())[0]
}

// admittedOn returns how many machines the log has let in on a token.
func (c *cluster) admittedOn(token *trust.Token) uint32 {
	return c.newest().ledger.Directory().Token(token.Grant.Key).Uses
}

func (c *cluster) permit(signer int, label string, perDay uint32) *result[admit.PermitInfo] {
	r := expect[admit.PermitInfo](c)
	spec := admit.PermitSpec{Key: trust.GenerateKey(c.net.Entropy).Public(), Label: label, PerDay: perDay, TokenLifetime: time.Hour}
	c.signers[signer].Book().IssuePermit(spec, 72*time.Hour, func(p admit.PermitInfo, _ ledger.Receipt, err error) { r.done(p, err) })
	return r
}

func (c *cluster) fetch(signer int, holder trust.PublicKey) *result[admit.Fetched] {
	r := expect[admit.Fetched](c)
	c.signers[signer].Book().Fetch(holder, wire.TokenWanted{Uses: 1}, admit.Idempotency{}, r.done)
	return r
}

func expiry(grant *trust.Grant) time.Time { return time.Unix(int64(grant.Expires), 0) }

// tokenInBackup issues a token, and takes the rack's backup again so that a restore keeps the token's record.
func (r *rack) tokenInBackup(spec TokenSpec) *trust.Token {
	token := r.token(0, spec)
	r.settle()
	r.stored(r.signers[0])
	var log kv.Batch
	r.check(r.signers[0].db.Scan([]byte("L"), kv.PrefixEnd([]byte("L")), func(key, row []byte) bool {
		log.Set(bytes.Clone(key), bytes.Clone(row))
		return true
	}))
	r.snapshot, r.old = kvtest.NewMemory(), r.head()
	r.check(r.snapshot.Write(&log))
	return token
}
