package history

import (
	"net/netip"
	"strconv"
	"strings"

	"meshlock/internal/core/trust"
)

// A machine's name is namePrefix and the index of its life.
const namePrefix = "machine-"

func lifeOf(k *trust.Credential) int {
	who, _ := strconv.Atoi(strings.TrimPrefix(k.Name, namePrefix)) // the generator made the name
	return who
}

func (g *generator) identity(who int) trust.PrivateKey {
	return trust.NewKey(g.keys.secret("identity", who, 0))
}

func (g *generator) address(who int) netip.AddrPort {
	if machine := g.lives[who].machine; machine >= 0 {
		return g.spec.Machines[machine]
	}
	return g.spec.Gone
}

// termsOf spells out a batch. Its tokens expire with the log's year.
func (g *generator) termsOf(number int) (tokens []trust.TokenTerms) {
	for i, uses := range g.batches[number].uses {
		key := trust.NewKey(g.keys.secret("token", number, uint32(i))).Public()
		tokens = append(tokens, trust.TokenTerms{Key: key, Uses: max(uses, 1), Label: "history", Expires: uint64(logStart.Add(logLength).Unix())})
	}
	for i, depot := range g.batches[number].depots {
		tokens[i].Depot = DepotName(depot)
	}
	return tokens
}

// draft makes the part of an update that machines sign, and the vouches. It
// returns nothing if that needs the slot of a machine not yet admitted.
func (g *generator) draft(s step) trust.Update {
	network, target := g.state.Network, g.targets[s.life]
	switch {
	case s.kind == trust.KindTokens:
		return trust.NewRecord(&trust.TokenBatch{Tokens: g.tokens[s.generation], Issued: uint64(logStart.Unix()), Tags: g.batches[s.generation].tags})
	case s.kind == trust.KindAdmit:
		u := trust.Update{Kind: trust.KindAdmit}
		for who := s.life; who < s.life+s.count; who++ {
			l := g.lives[who]
			application := trust.NewApplication(network, g.identity(who), namePrefix+strconv.Itoa(who), DepotName(l.depot), g.keys.nodeKey(who, 0), g.address(who))
			vouch := g.signers[l.voucher].Signing.Sign(application.VouchStatement(network))
			token := &g.tokens[l.batch][l.token]
			u.Admissions = append(u.Admissions, trust.Admission{Application: application, Vouch: vouch, Token: token.Key, TokenUses: token.Uses, Tags: trust.TagSet(g.batches[l.batch].tags...)})
		}
		return u
	case target.Admitted == 0 || s.kind == trust.KindChange || s.kind == trust.KindRevoke:
		return trust.Update{}
	case s.kind == trust.KindRotate:
		return trust.NewRotation(network, g.identity(s.life), target, s.generation, g.keys.nodeKey(s.life, s.generation), g.address(s.life))
	default:
		return trust.NewLeave(network, g.identity(s.life), target)
	}
}

// finish adds to a draft what depends on the updates before it.
func (g *generator) finish(s step, u *trust.Update) (err error) {
	switch {
	case s.setsRules:
		*u, err = g.setRules()
	case s.namesRelays:
		*u, err = g.approve(g.nameRelays())
	case s.kind == trust.KindChange:
		*u, err = g.approve(g.change(int(s.generation)))
	case s.kind == trust.KindRevoke:
		*u, err = g.revoke(s.life)
	case u.Kind == 0:
		*u = g.draft(s)
	}
	if sequence, sequenced := u.Kind.Sequence(); sequenced {
		signer := g.lives[s.life].voucher
		if u.Kind == trust.KindTokens {
			signer = g.batches[s.generation].issuer
		}
		u.Hashed = true
		u.Sign(g.state.Network, signer, g.positions[signer][sequence], g.signers[signer].Signing)
		g.positions[signer][sequence] = u.Position()
	}
	return err
}

// revoke spends a ticket of the machine's voucher, or else takes approvals. Nothing refills the tickets after the last change, so none is spent then.
func (g *generator) revoke(who int) (trust.Update, error) {
	signer := g.lives[who].voucher
	hold := trust.Hold{Signer: signer, Ticket: g.tickets[signer], Machine: g.targets[who].Ref()}
	if g.changesMade == changes || !g.state.Summary.Tickets(signer).Has(hold.Ticket) {
		return g.approve(trust.NewRevocation([]trust.Target{g.targets[who]}))
	}
	g.tickets[signer]++
	hold.Signature = g.signers[signer].Signing.Sign(hold.Statement(g.state.Network))
	return hold.Update(nil), nil
}

// change refills every budget. The first also retires the extra signer, and the
// others add a disablement secret.
func (g *generator) change(number int) *trust.Change {
	change := &trust.Change{Authority: g.state.Authority().Next()}
	next := &change.Authority
	if extra := g.spec.Fleet.Signers; number == 0 && extra < len(g.signers) {
		handOver := &trust.HandOver{Successor: 0, CutOff: g.state.Head()}
		handOver.Signature = g.signers[0].Signing.Sign(handOver.Statement(g.state.Network, next.Signers[extra].SigningKey))
		next.Signers[extra].HandOver = handOver
	} else {
		next.Disablements = append(next.Disablements, new(g.keys.disablement(1+number)).Hash())
	}
	change.Refill = next.ActiveIDs()
	g.changesMade++
	return change
}

// nameRelays names the first lives as relays.
func (g *generator) nameRelays() *trust.Change {
	change := &trust.Change{Authority: g.state.Authority().Next(), Settings: g.state.Summary.NextSettings()}
	for who := range g.spec.Fleet.TrafficRelays {
		address := g.address(who)
		if who < len(g.spec.Relays) {
			address = g.spec.Relays[who]
		}
		change.Settings.Relays = append(change.Settings.Relays, trust.Relay{Machine: g.targets[who], Addresses: []netip.AddrPort{address}})
	}
	return change
}

// approve returns the update of an action that is a proposal by itself.
func (g *generator) approve(action trust.Action) (trust.Update, error) {
	warrants, err := trust.NewWarrants(g.state.Opened(), 0, action)
	if err != nil {
		return trust.Update{}, err
	}
	var approvals []trust.Vote
	authority, statement := g.state.Authority(), warrants[0].Statement(g.state.Network)
	for _, id := range authority.ActiveIDs()[:authority.Approvals()] {
		approvals = append(approvals, trust.Vote{Signer: id, Signature: g.signers[id].Signing.Sign(statement)})
	}
	return trust.NewApproved(warrants[0], action, approvals), nil
}
