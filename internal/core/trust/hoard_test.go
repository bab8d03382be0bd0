package trust_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestTheKeysThatAThiefMakesServersKeepHaveABound(t *testing.T) {
	n, genuine, made := trusttest.New(1, 4), trust.PublicKey{31: 1}, uint64(0)
	n.Commit(n.Record(1, trusttest.Batch(genuine, 1)))
	newKey := func() (key trust.PublicKey) {
		made++
		binary.BigEndian.PutUint64(key[:], made)
		return key
	}
	// flood returns how many keys the log takes before it refuses one. It keeps no blocks, and lets the directory forget, to spare the test's memory.
	flood := func(update func() trust.Update) (taken int) {
		for taken <= trust.MaxHoard {
			b := trust.NewBuilder(n.State, n.Directory, nil)
			if outcomes := trusttest.Must(b.Add(new(n.Sign(0, update())))); slices.ContainsFunc(outcomes, func(o trust.Outcome) bool { return o.Refusal != 0 }) {
				break
			}
			n.State, _ = b.Finish(0).Adopt(trust.Certificate{})
			taken += trust.MaxItems
		}
		return taken
	}
	tokens := flood(func() trust.Update {
		batch := &trust.TokenBatch{Tokens: make([]trust.TokenTerms, trust.MaxItems)}
		for i := range batch.Tokens {
			batch.Tokens[i] = trust.TokenTerms{Key: newKey(), Uses: 1}
		}
		return trust.NewRecord(batch)
	})
	outcome(t, n, "a permit", n.Record(0, &trust.Permit{Key: newKey()}), trust.ErrHoardFull)
	withdrawn := flood(func() trust.Update {
		u := trust.Update{Kind: trust.KindWithdraw}
		for range trust.MaxItems {
			u.Tokens = append(u.Tokens, newKey())
		}
		return u
	})
	if tokens != trust.MaxIssued || tokens+withdrawn != trust.MaxHoard {
		t.Errorf("the log took %d tokens and %d withdrawals", tokens, withdrawn)
	}
	outcome(t, n, "a closure", n.Record(0, &trust.Closure{Label: "x"}), trust.ErrHoardFull)
	outcome(t, n, "an admission", n.Admit(0, n.NewMachine("oslo")), trust.ErrHoardFull)
	outcome(t, n, "the withdrawal of a real token", n.Sign(0, trust.Update{Kind: trust.KindWithdraw, Tokens: []trust.PublicKey{genuine}}), nil)
	outcome(t, n, "another signer's token", n.Record(1, trusttest.Batch(newKey(), 1)), nil)
	outcome(t, n, "a revocation", n.Revoke(0, n.Enrol(1, "oslo", 1)...), nil)
	n.Commit(n.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{0} }))
	outcome(t, n, "a token after a refill", n.Record(0, trusttest.Batch(newKey(), 1)), nil)
}

// Agents of 0.9.1 refuse a checkpoint whose extension is over 64 KiB.
func TestAFullExtensionFitsItsCap(t *testing.T) {
	n := trusttest.New(1, trust.MaxActiveSigners, budgetOf(trust.MaxBudget))
	e := n.State.Summary.Extension
	for range trust.MaxActiveSigners {
		e.Hoards = append(e.Hoards, trust.MaxHoard)
	}
	for range lineage.MaxRuns {
		e.HostsBeforeRuns, e.Healed.Rivals = append(e.HostsBeforeRuns, roster.MaxHost), append(e.Healed.Rivals, trust.Superseded{Head: trust.Head{Height: 1 << 40}, Shared: 1 << 40})
		e.Lineage.Runs, e.Lineage.Superseded = append(e.Lineage.Runs, lineage.Run{First: 1 << 40}), append(e.Lineage.Superseded, lineage.Stretch{Last: 1 << 40})
	}
	const settings, history = 32 << 10, 40 * 32
	if size := len(codec.Encode(&e)) + settings + history; size > 64<<10 {
		t.Errorf("it takes %d bytes", size)
	}
}
