package ends

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/signer"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/draft"
	"meshlock/internal/sim"
)

var noPolicy = plan{signers: 4, size: 6, relays: 2, depots: small.depots}

func TestA6AContractorEndsWhenAQuorumsClocksSaySo(t *testing.T) {
	w := noPolicy.start(t)
	token := w.token(admit.TokenSpec{Life: trust.Life{MemberFor: 120}})
	w.Run(time.Minute) // its time runs from the join
	m := w.join(token, "leeds")
	for _, n := range append(w.replicas, w.signers[2].Node, w.signers[3].Node) {
		n.Skew = 24 * time.Hour
	}
	w.becomes(m, gone, 115*time.Second, 125*time.Second)
	if w.Run(10 * time.Second); m.agent.Status().Standing != agent.StandingDeparted {
		t.Errorf("it says that it is %s", m.agent.Status().Standing)
	}
	w.spared(m)
	err := w.finish(func(done func(error)) {
		w.signers[0].Propose(signer.Draft{Reinstate: []trust.Target{m.target}}, func(_ *proposal.Proposal, err error) { done(err) })
	})
	if !errors.Is(err, draft.ErrTimeIsUp) {
		t.Errorf("reinstating it: %v", err)
	}
}

func TestA6AReinstatedContractorKeepsItsEnd(t *testing.T) {
	w := noPolicy.start(t)
	m := w.join(w.token(admit.TokenSpec{Life: trust.Life{MemberFor: 120}}), "leeds")
	w.check(w.finish(func(done func(error)) {
		w.signers[0].Revoke([]trust.Target{m.target}, func(_ ledger.Receipt, err error) { done(err) })
	}))
	w.Run(time.Second)
	w.approve(signer.Draft{Reinstate: []trust.Target{m.target}})
	m.target = w.signers[0].Ledger().Directory().ByIdentity(m.target.Identity).Target()
	w.becomes(m, gone, 100*time.Second, 125*time.Second)
}

func TestA6AKilledContainerEndsSoonAndItsRollCallsSpareOtherMachines(t *testing.T) {
	p := noPolicy
	p.size = 20
	w := p.start(t)
	token := w.token(admit.TokenSpec{Uses: 9, Life: trust.Life{Idle: uint32(limit / time.Second)}})
	killed, running, brief := w.join(token, "leeds"), w.join(token, "leeds"), w.join(token, "leeds")
	brief.PowerOff()
	killed.site.LAN[7] = 1 // a network of its own
	killed.Restart()
	w.Run(limit / 2)
	summoned := map[*sim.Node]bool{}
	w.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		_, is := m.(*wire.Summons)
		summoned[to] = summoned[to] || is
		return true
	}
	killed.PowerOff()
	w.becomes(killed, idle, limit-10*time.Second, late)
	w.becomes(killed, gone, limit-10*time.Second, late)
	if w.spared(killed, brief); w.stateOf(brief) != gone {
		t.Errorf("the one that lived for a moment is %s", w.stateOf(brief))
	}
	count := func(depot string) int {
		return len(slices.DeleteFunc(w.in(depot), func(m *machine) bool { return !summoned[m.Node] }))
	}
	if count("york") > 0 || count("leeds") > p.size*2/3 {
		t.Errorf("%d machines of another depot were summoned, and %d of its own", count("york"), count("leeds"))
	}
	w.cutOff(w.in("leeds"))
	if w.Run(3 * limit); w.stateOf(running) != member {
		t.Errorf("in a depot that is cut off, a container is %s", w.stateOf(running))
	}
}

// No poll seeks an ephemeral machine, so another depot must speak for this one.
func TestA6WithoutRelaysAContainerThatReachesNoneOfItsDepotDoesNotEnd(t *testing.T) {
	p := noPolicy
	p.relays = 0
	w := p.start(t)
	m := w.join(w.token(admit.TokenSpec{Life: trust.Life{Idle: uint32(limit / time.Second)}}), "leeds")
	m.direct = true
	for _, hidden := range slices.Concat(w.in("leeds"), w.in("york")) {
		w.Cut(m.Node, hidden.Node)
		w.Cut(hidden.Node, m.Node)
	}
	for _, s := range w.signers {
		w.Cut(s.Node, m.Node)
	}
	m.Restart()
	w.Run(4 * limit)
	w.spared()
	m.PowerOff()
	w.becomes(m, idle, 0, late)
}

func (w *world) replacing(old *machine) *trust.Token {
	return w.token(admit.TokenSpec{Depot: old.depot, Life: trust.Life{Name: old.Name, Replaces: old.target}})
}

func TestATokenReplacesAMachineOnATicketAndOnlyWhenItIsUsed(t *testing.T) {
	w := noPolicy.start(t)
	old, budget := w.in("leeds")[5], w.head().Budget(1)
	token := w.replacing(old)
	if _, err := w.tryJoin(token, "other", old.depot); !errors.Is(err, trust.ErrTokenName) || w.stateOf(old) != member {
		t.Fatalf("under another name: %v, and the old machine is %s", err, w.stateOf(old))
	}
	fresh, err := w.tryJoin(token, token.Name, old.depot)
	if w.check(err); w.stateOf(old) != gone || w.stateOf(fresh) != member || w.head().Budget(1) != budget-1 {
		t.Fatalf("the old machine is %s, the new one is %s, and %d tickets are left", w.stateOf(old), w.stateOf(fresh), w.head().Budget(1))
	}
	if _, err := w.tryJoin(token, token.Name, old.depot); !errors.Is(err, trust.ErrTokenUsedUp) || w.stateOf(fresh) != member {
		t.Errorf("a second use: %v", err)
	}
}

func TestATokenReplacesNoMachineButItsOwn(t *testing.T) {
	w := noPolicy.start(t)
	old := w.in("leeds")[5]
	first, second := w.replacing(old), w.replacing(old)
	fresh, err := w.tryJoin(first, old.Name, old.depot)
	w.check(err)
	if _, err := w.tryJoin(second, old.Name, old.depot); !errors.Is(err, trust.ErrNameTaken) || w.stateOf(fresh) != member {
		t.Errorf("%v, and the name's next holder is %s", err, w.stateOf(fresh))
	}
}

func TestWithoutATicketATokenReplacesNobody(t *testing.T) {
	w := noPolicy.start(t)
	old := w.in("leeds")[5]
	token := w.replacing(old)
	w.approve(signer.Draft{Release: w.head().Authority().Signers[1].Name})
	if _, err := w.tryJoin(token, old.Name, old.depot); !errors.Is(err, trust.ErrBudgetSpent) || w.stateOf(old) != member {
		t.Errorf("%v, and the old machine is %s", err, w.stateOf(old))
	}
}

func TestAPermitFetchesTokensThatHaveALife(t *testing.T) {
	w := noPolicy.start(t)
	book, permit := w.signers[1].Book(), trust.GenerateKey(w.net.Entropy).Public()
	w.check(w.finish(func(done func(error)) {
		spec := admit.PermitSpec{Key: permit, Label: "cluster", PerDay: 9, TokenLifetime: time.Hour}
		book.IssuePermit(spec, time.Hour, func(_ admit.PermitInfo, _ ledger.Receipt, err error) { done(err) })
	}))
	fetch := func(idle uint32) (token *trust.Token, err error) {
		err = w.finish(func(done func(error)) {
			book.Fetch(permit, wire.TokenWanted{Uses: 1, Idle: idle}, admit.Idempotency{Key: "once"}, func(f admit.Fetched, err error) {
				token = f.Token
				done(err)
			})
		})
		return token, err
	}
	token, err := fetch(600)
	if w.check(err); w.join(token, "leeds").agent.Term().Idle != 600 {
		t.Error("its machine is not ephemeral")
	}
	if _, err := fetch(0); !errors.Is(err, admit.ErrOtherTerms) {
		t.Errorf("the same key, without the life: %v", err)
	}
}
