package fleet

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/signer"
	"meshlock/internal/role/signer/admit"
)

const (
	maxMachines = 7
	year        = 365 * 24 * time.Hour
)

// An action is a piece of work or a fault. It does nothing if it cannot.
type action struct {
	weight int
	do     func(*fleet)
}

func workUntil(end time.Duration) []action {
	return []action{
		{8, (*fleet).rotate},
		{8, (*fleet).talk},
		{2, func(f *fleet) { f.joinBy(pick(f, f.signers), end) }},
		{2, (*fleet).revoke},
		{1, (*fleet).leave},
		{1, (*fleet).replaceSecret},
		{2, (*fleet).removeSigner},
		{1, (*fleet).recruitSigner},
		{1, (*fleet).replaceReplica},
		{1, (*fleet).disable},
		{3, (*fleet).backUp},
		{2, (*fleet).query},
	}
}

// storm draws work and faults for some seconds. Each seed has only some of the
// kinds, so that the rare ones get runs of their own.
func (f *fleet) storm() {
	end := 2*time.Second + time.Duration(f.random.Int64N(int64(8*time.Second)))
	work := workUntil(f.Elapsed() + end)
	f.repeat(end, 300*time.Millisecond, append(some(f, work), work[0], action{2, (*fleet).revouch}))
	f.repeat(end, pick(f, []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, time.Second}), some(f, faults))
	if f.thefts > 0 {
		f.recoverFromTheft(end)
	}
	if f.thefts > 1 {
		f.repeat(end, 200*time.Millisecond, []action{{1, (*fleet).stealAgain}})
	}
	if f.slow {
		f.After(f.upTo(end), f.slowDisks)
		f.repeat(end, 3*time.Second, []action{{1, (*fleet).slowDisks}})
	}
	f.run(end)
}

func (f *fleet) repeat(until, meanGap time.Duration, actions []action) {
	var urn []action
	for _, a := range actions {
		urn = append(urn, slices.Repeat([]action{a}, a.weight)...)
	}
	for at := time.Duration(0); len(urn) > 0; {
		if at += time.Duration(f.random.ExpFloat64() * float64(meanGap)); at >= until {
			return
		}
		a := pick(f, urn)
		f.After(at, func() { a.do(f) })
	}
}

func (f *fleet) rotate() { f.rotateOn(pick(f, f.machines)) }

func (f *fleet) rotateOn(m *machine) {
	if running(m.Node) {
		f.note("rotate", "%s", m.Name)
		m.agent.Rotate(func(agent.Rotation, error) {})
	}
}

func (f *fleet) talk() {
	if f.send(pick(f, f.machines), pick(f, f.machines)) {
		f.result.Counts["traffic amid faults"]++
	}
}

func (f *fleet) join() { f.joinBy(pick(f, f.signers), 0) }

// joinBy waits for a signer that has just started, as in most of a storm all have. Issuing a token takes a quorum,
// so a machine that finds none uses the signer's last token, and machines go on joining during outages.
func (f *fleet) joinBy(s *server, until time.Duration) {
	const pause = 100 * time.Millisecond
	if !running(s.Node) || len(f.machines) >= maxMachines {
		return
	}
	joinWith := func(token *trust.Token) {
		if len(f.machines) < maxMachines {
			f.note("join", "with a token of %s", s.Name)
			f.addJoiner(token, s)
		}
	}
	s.signer.Book().IssueTokens([]admit.TokenSpec{{Uses: maxMachines, Lifetime: year}}, func(tokens []*trust.Token, _ ledger.Receipt, err error) {
		switch {
		case err == nil:
			s.token = tokens[0]
			f.After(0, func() { joinWith(tokens[0]) })
		case !errors.Is(err, signer.ErrBehind):
		case s.token != nil:
			f.After(0, func() { joinWith(s.token) })
		case f.Elapsed()+pause < until:
			f.After(pause, func() { f.joinBy(s, until) })
		}
	})
}

// doom picks a machine to go, and leaves at least two.
func (f *fleet) doom() *machine {
	m := pick(f, f.machines[2:])
	if m.tunnel.own == nil {
		return nil
	}
	m.doomed = true
	return m
}

// receipts returns a callback that judges a signer's receipt.
func (f *fleet) receipts(s *server) func(ledger.Receipt, error) {
	env := s.Env()
	return func(receipt ledger.Receipt, err error) {
		// Machines that had all gone in another way make a receipt that claims nothing.
		claims := receipt.Update != trust.Hash{} || len(receipt.Outcomes) == 0 ||
			slices.ContainsFunc(receipt.Outcomes, func(o trust.Outcome) bool { return o.Refusal == 0 })
		if err == nil && claims && s.Env() == env && f.checkHead(s.Name, receipt.Head) {
			f.acknowledged(s.Name, receipt.Update)
		}
	}
}

func (f *fleet) revoke() {
	if s := pick(f, f.signers); running(s.Node) {
		if m := f.doom(); m != nil {
			f.note("revoke", "%s by %s", m.Name, s.Name)
			f.honestlyDenied[denier{s.id, m.tunnel.own.Target()}] = true
			s.signer.Revoke([]trust.Target{m.tunnel.own.Target()}, f.receipts(s))
		}
	}
}

func (f *fleet) leave() {
	if m := f.doom(); m != nil && running(m.Node) {
		f.note("leave", "%s", m.Name)
		m.agent.Leave(func(error) {})
	}
}

func (f *fleet) disable() {
	if m := pick(f, f.machines); running(m.Node) && f.oneIn(2) {
		f.note("disable", "on %s", m.Name)
		f.secretShown = true
		_ = m.agent.Disable(f.network.Secret) // refused once the secret has been replaced
	}
}

func (f *fleet) backUp() {
	for _, s := range slices.Concat(f.replicas, f.signers) {
		s.backups = append(s.backups, s.db.Clone())
	}
	for _, m := range f.machines {
		m.backups.take(m.disk)
	}
}
