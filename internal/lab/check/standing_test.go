package check

import (
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
)

// stranger admits a machine that is in the log and not in the run.
func (f *fixture) stranger() *trusttest.Machine { return f.net.Enrol(3, "depot", 1)[0] }

// sealAgainstRules ends the log with a block that the product's rules would not build. Each item has the given outcome.
func (f *fixture) sealAgainstRules(u trust.Update, outcome trust.Outcome) {
	entries := []trust.Entry{{Update: u, Outcomes: slices.Repeat([]trust.Outcome{outcome}, u.Items())}}
	block := trusttest.Must(f.net.Propose()).Block
	block.Body = codec.Encode(codec.Func(func(c *codec.Coder) { codec.List(c, &entries, 1) }))
	block.Header.Body = trust.ObjectHash(block.Body)
	f.net.Blocks = append(f.net.Blocks, trust.SealedBlock{Block: block, Seal: f.net.Seal(&block)})
}

func (f *fixture) healOf(ends ...trust.HealEnd) trust.Update {
	h := &trust.Heal{Ends: ends, Final: &trust.Healing{NewEpoch: true}}
	h.Votes = f.net.Quorum(h.Statement(f.net.ID, &f.net.State.Summary))
	return trust.Update{Kind: trust.KindHeal, Heal: h}
}

func TestTheModelFollowsEveryKindOfUpdate(t *testing.T) {
	f := newFixture()
	n, a, b := f.net, f.stranger(), f.stranger()
	type moment struct {
		height  uint64
		trusted bool
	}
	var want []moment
	commit := func(u trust.Update, trusted bool) {
		want = append(want, moment{n.Commit(u).Header.Height, trusted})
	}
	commit(n.Suspension(0, 0, a).Update(nil), false)
	commit(n.Resume(0, a), true)
	commit(n.OrderSuspension(a, b), false)
	commit(n.Return(0), false)
	commit(n.Approved(n.Resumption(a, b)), true)
	revoked := n.Credential(a)
	commit(n.Order(a), false)
	commit(n.Reinstate(1, revoked), false)
	commit(n.Rotate(a), true)
	permit := trust.PublicKey{9}
	commit(n.Record(0, &trust.Permit{Key: permit, RevocationsPerDay: 2}), true)
	commit(n.Record(1, &trust.Acceptance{Permit: permit}), true)
	commit(n.Record(1, &trust.Charge{Permit: permit, Machines: []trust.Charged{{Count: 1}}}), true)
	commit(n.Burn(2), true)
	commit(n.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{2} }), true)
	var annex trust.Annex
	for id, keys := range n.Signers {
		nonce := lineage.Nonce{byte(id)}
		vote := trust.Vote{Signer: trust.SignerID(id), Signature: keys.Sealing.Sign(trust.StartStatement(n.ID, lineage.ID{}, nonce))}
		annex.Starts = append(annex.Starts, trust.Start{Nonce: nonce, Vote: vote})
	}
	n.CommitWith(annex)
	commit(f.healOf(trust.HealEnd{Machine: n.Credential(a).Target().Ref(), Standing: roster.Standing{Holder: roster.Approvers, Times: 7}}), false)
	commit(n.Approved(n.Resumption(a)), true)
	commit(n.Revoke(2, a), false)

	m := trusttest.Must(readModel(f.write(t)+"/"+record.Dir, 1))
	if problems := slices.Concat(m.unsigned, m.disordered); len(problems) > 0 {
		t.Fatalf("%q", problems)
	}
	for _, w := range want {
		if _, trusted := m.keyAt(a.Identity.Public(), w.height); trusted != w.trusted {
			t.Errorf("at height %d the model says that the machine is trusted: %t", w.height, trusted)
		}
	}
}

// against seals what an edit makes of a machine that has just been admitted.
func against(edit func(n *trusttest.Network, m *trusttest.Machine) trust.Update) func(*fixture) {
	return func(f *fixture) { f.sealAgainstRules(edit(f.net, f.stranger()), trust.Outcome{}) }
}

var ruleBreaches = []breach{
	{"hold is on a spent ticket", "P1", "does not have", against(func(n *trusttest.Network, m *trusttest.Machine) trust.Update {
		return n.SignHold(trust.Hold{Signer: 1, Machine: n.Credential(m).Target().Ref()}).Update(nil)
	})},
	{"hold is on a burnt ticket", "P1", "does not have", against(func(n *trusttest.Network, m *trusttest.Machine) trust.Update {
		u := n.Revoke(2, m)
		n.Commit(n.Burn(2))
		return u
	})},
	{"hold is forged", "P1", `"hold" signature`, against(func(n *trusttest.Network, m *trusttest.Machine) trust.Update {
		u := n.Revoke(2, m)
		u.Hold.Signature[0] ^= 1
		return u
	})},
	{"hold ends a machine that it does not name", "P1", "names no member", against(func(n *trusttest.Network, m *trusttest.Machine) trust.Update {
		h := *n.Hold(2, 0, m)
		h.Machine.Seen--
		return n.SignHold(h).Update(nil)
	})},
	{"hold of a member is sealed as refused", "P1", "with no effect", func(f *fixture) {
		f.sealAgainstRules(f.net.Revoke(2, f.stranger()), trust.Outcome{Refusal: trust.ErrNoSuchMachine})
	}},
	{"order lacks an approval", "P1", "1 approvals of 2", against(func(n *trusttest.Network, m *trusttest.Machine) trust.Update {
		u := n.Order(m)
		u.Approvals = u.Approvals[1:]
		return u
	})},
	{"order is of an ended epoch", "P1", "another epoch", against(func(n *trusttest.Network, m *trusttest.Machine) trust.Update {
		u := n.Order(m)
		n.Commit(n.Burn(2))
		return u
	})},
	{"order is not what was approved", "P1", "no part of the proposal", against(func(n *trusttest.Network, m *trusttest.Machine) trust.Update {
		u := n.Order(m)
		u.Revocation.Suspend = true
		return u
	})},
	{"change needs a cancelled approval", "P1", "1 approvals of 2", against(func(n *trusttest.Network, _ *trusttest.Machine) trust.Update {
		u := n.Burn(2)
		n.Commit(n.Record(u.Approvals[0].Signer, &trust.Cancel{Mandate: u.Warrant.Hash()}))
		return u
	})},
	{"signer ends another's suspension", "P1", "another's suspension", against(func(n *trusttest.Network, m *trusttest.Machine) trust.Update {
		n.Commit(n.Suspension(0, 0, m).Update(nil))
		n.Commit(n.Suspension(2, 0, m).Update(nil))
		return n.Resume(2, m)
	})},
	{"late resumption ends a later suspension", "P1", "not from the suspension", against(func(n *trusttest.Network, m *trusttest.Machine) trust.Update {
		n.Commit(n.Suspension(2, 0, m).Update(nil))
		late := n.Resume(2, m)
		n.Commit(n.Suspension(2, 0, m).Update(nil))
		return late
	})},
	{"member is reinstated", "P1", "last revoked", against(func(n *trusttest.Network, m *trusttest.Machine) trust.Update {
		return n.Reinstate(1, n.Credential(m))
	})},
	{"machine ends by itself", "P1", "end by themselves", against(func(n *trusttest.Network, m *trusttest.Machine) trust.Update {
		return n.End(trust.CauseIdle, m)
	})},
	{"ticket returns twice", "P1", "not owed", against(func(n *trusttest.Network, m *trusttest.Machine) trust.Update {
		n.Commit(n.Revoke(1, m))
		u := n.Return(1)
		n.Commit(u)
		return u
	})},
	{"heal has too few votes", "P1", "heal has no quorum", func(f *fixture) {
		u := f.healOf(trust.HealEnd{Machine: f.net.Credential(f.stranger()).Target().Ref()})
		u.Heal.Votes = u.Heal.Votes[1:]
		f.sealAgainstRules(u, trust.Outcome{})
	}},
}

// The heights at which suspendRemote suspends and resumes.
const suspendHeight, resumeHeight = markerHeight + 1, markerHeight + 2

func (f *fixture) suspendRemote() {
	m := f.machines[remote]
	f.commit(record.Suspend, m, f.net.Suspension(0, 0, m).Update(nil))
	f.commit(record.Resume, m, f.net.Resume(0, m))
	f.fault(scenario.Event{Do: scenario.SuspendMachines, Count: 1},
		record.Fault{Start: at(suspendHeight), End: at(resumeHeight), Machines: []record.MachineID{remote}, Marker: f.mark()})
	f.exchange(record.Transfer, remote, steady, 5.5, suspendHeight)
	f.exchange(record.Resumed, remote, steady, resumeHeight+0.2, resumeHeight)
}

func (f *fixture) lastExchange() *record.Exchange { return &f.Exchanges[len(f.Exchanges)-1] }

func TestASuspensionIsTimedLikeARevocationAndSoIsItsEnd(t *testing.T) {
	f := newFixture()
	f.suspendRemote()
	r := mustPass(t, f)
	expectLatency(t, "enforced", r.Enforced.Latency, 5+4, 100)
	expectLatency(t, "resume", r.Resume, 1, 220)
}

var suspensionBreaches = []breach{
	{"suspended machine gets a payload in", "P1", "was not trusted", func(f *fixture) {
		f.suspendRemote()
		f.deliver(6, f.end(remote, suspendHeight+0.5), steady)
	}},
	{"machine lets a peer back in before it has the resumption", "P1", "was not trusted", func(f *fixture) {
		f.suspendRemote()
		f.delay(steady, resumeHeight, 9)
	}},
	{"machine lets a peer in with its suspension held, and no later head", "P1", "having shut it out", func(f *fixture) {
		f.suspendRemote()
		f.denied, f.denials = remote, []denial{{steady, at(suspendHeight + 0.05), record.Stored}}
		f.delay(steady, suspendHeight, 9)
	}},
	{"resumed machine stays out", "P6", "had not worked", func(f *fixture) {
		f.suspendRemote()
		f.lastExchange().Done, f.lastExchange().Error = at(20), "no reply"
	}},
	{"machine is refused by a peer that has its resumption", "P6", "was refused", func(f *fixture) {
		f.suspendRemote()
		f.lastExchange().RefusedAt = f.lastExchange().Due
	}},
	{"resumed machine makes no exchange", "record", "no first exchange", func(f *fixture) {
		f.suspendRemote()
		f.dropExchanges(record.Resumed)
	}},
}
