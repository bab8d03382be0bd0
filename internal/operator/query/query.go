// Package query answers an operator's questions from a node's verified log:
// who is trusted and why, and what happened.
// It changes nothing.
package query

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/migrate"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// A View is a ledger's head and the denials held with it. Make it and ask it in one
// turn of the ledger's goroutine.
type View struct {
	Ledger *ledger.Ledger
	// Proposer says who proposed an approved revocation, which the log does not. It may be nil.
	Proposer func(*trust.Update) (id trust.SignerID, known bool)
	// OldTokens are those that an earlier release of this signer kept on its disk. The log has only some.
	OldTokens []*migrate.Token
	// Sought are the machines that had left when this signer was asked to revoke them, while the log has yet to note that.
	Sought []trust.PublicKey
	// Furthest is the highest sealed head whose roster is known. Resolve goes by it, though blocks below it are lost.
	Furthest *trust.State
	// Shown is the height of a head that is proved sealed, if the ledger lacks it.
	Shown   uint64
	head    *trust.State
	records []*trust.Logged
	labels  PermitLabels
	denials *blocklist.List
	// brief leaves out who suspended a machine.
	brief bool
	// revoking has the slots for which a revocation is in force.
	revoking func() map[uint32]bool
}

// NewView returns the view of a ledger as it stands.
func NewView(l *ledger.Ledger, denials *blocklist.List) View {
	v := View{Ledger: l, Furthest: l.State(), head: l.State(), records: l.Records(), labels: labelsIn(l.Records()), denials: denials.Clone()}
	v.revoking = sync.OnceValue(func() map[uint32]bool {
		slots := map[uint32]bool{}
		for _, c := range v.denials.Cases() {
			slots[c.Machine.Slot] = slots[c.Machine.Slot] || !c.Suspend && c.Fate != blocklist.Lapsed
		}
		return slots
	})
	return v
}

// Height is that of the view's head.
func (v View) Height() uint64 { return v.head.Height() }

// An Answer is the slow part of a question, which any goroutine may work out.
// So a search of a large fleet does not hold up the node's votes.
type Answer[T any] func() (T, error)

// Authority describes a head's signers, replicas and settings.
func Authority(state *trust.Sight) *control.Authority {
	a := state.Authority()
	out := &control.Authority{
		Epoch: a.Epoch, Votes: a.TotalVotes(), Quorum: a.Quorum(), Tolerance: a.Tolerance(), Approvals: a.Approvals(),
		Budget: a.Policy.Budget, Rest: a.Policy.Rest, Disablements: a.Disablements,
		Rules: a.Policy.Rules, OldAgentsEnded: state.Settings().OldAgentsEnded, Reserved: state.Settings().Reserved,
		HasAccessRules: len(state.Settings().Tags) > 0 || state.Settings().AccessRules != trust.Hash{},
	}
	if out.ExpireAfter = state.Settings().ExpireAfter; out.ExpireAfter > 0 {
		out.ExpireRate = cmp.Or(state.Settings().ExpireRate, trust.DefaultExpireRate)
	}
	if interval, returning := state.Summary.ReturnInterval(); returning {
		out.ReturnsPerDay = int(24 * time.Hour / interval)
	}
	for _, r := range state.Settings().Relays {
		out.Relays = append(out.Relays, control.Relay{Identity: r.Machine.Identity, Addresses: r.Addresses, Host: r.Host, Slot: r.Machine.Slot, Admitted: r.Machine.Admitted})
	}
	for i, s := range a.Signers {
		id := trust.SignerID(i)
		signer := control.Signer{ID: id, Name: s.Name, Votes: uint16(a.Weight(id)), SigningKey: s.SigningKey, SealingKey: s.SealingKey,
			Budget: state.Budget(id), Halted: state.Summary.Tickets(id).Halted, State: control.SignerCurrent}
		if h := s.HandOver; h != nil {
			signer.State, signer.Successor, signer.CutOff = control.SignerRetired, a.Signers[h.Successor].Name, h.CutOff.Height
			if h.Stolen {
				signer.State = control.SignerStolen
			}
		}
		out.Signers = append(out.Signers, signer)
	}
	for _, k := range a.Coordinators {
		out.Replicas = append(out.Replicas, control.Replica(k))
	}
	out.Moved = map[string]trust.PublicKey{}
	for i := range state.Epochs {
		for _, was := range state.Epochs[i].Summary.Authority.Coordinators {
			if slices.ContainsFunc(a.Coordinators, func(k trust.Coordinator) bool { return k.Key == was.Key && k.Address != was.Address }) {
				out.Moved[was.Address] = was.Key
			}
		}
	}
	return out
}

// SignerName names a signer, even one that the authority does not know yet.
func SignerName(a *trust.Authority, id trust.SignerID) string {
	if int(id) >= len(a.Signers) {
		return fmt.Sprintf("signer %d", id)
	}
	return a.Signers[id].Name
}

// Credential describes a current credential, judged only by its vouch.
func Credential(a *trust.Authority, k *trust.Credential) control.Machine {
	out := control.Machine{
		Name: k.Name, Depot: k.Depot, State: control.StateTrusted, MeshIP: k.MeshAddress(), Address: k.Address,
		Identity: k.Identity, NodeKey: k.NodeKey, Generation: k.Generation, Slot: k.Slot, Admitted: k.Admitted,
		Voucher: SignerName(a, k.Voucher), Vouched: k.Vouched, Relabelled: k.Relabelled,
	}
	if k.StandsIn() {
		out.State, out.Voucher, out.Reason = control.StateUnknown, "", "it is in the roster, but its credential has not turned up since blocks were lost"
	} else if stolen, cutOff := a.CutOffBy(k); cutOff {
		did := "vouched for it"
		if stolen != k.Voucher {
			did = "issued the token or permit on which it joined"
		}
		out.State = control.StateCutOff
		out.Reason = fmt.Sprintf("%s %s at height %d, and was removed with a cut-off at height %d",
			SignerName(a, stolen), did, k.Vouched, a.Signers[stolen].HandOver.CutOff.Height)
	} else if k.AwaitsKey() {
		out.State, out.Reason = control.StateReinstated, fmt.Sprintf("it was reinstated at height %d, and has yet to come back with a new node key", k.Admitted)
	}
	return out
}

// Describe judges a machine by the head. The ledger has checked its signatures.
func (v View) Describe(m ledger.Machine) control.Machine {
	a := v.head.Authority()
	out := Credential(a, m.Credential)
	out.Tags = v.head.Settings().TagNames(v.tagsHeld(m))
	out.Term = v.termOf(m)
	out.CutOff = m.End != nil && out.State == control.StateCutOff
	switch {
	case m.End != nil && m.End.Kind == trust.KindLeave:
		out.State, out.Reason = control.StateLeft, fmt.Sprintf("it left at height %d", m.End.Height)
	case m.End != nil && m.End.Kind == ledger.EndLost:
		out.State, out.Reason = control.StateRevoked, fmt.Sprintf("it was revoked, or left, in the lost blocks up to height %d", m.End.Height)
	case m.End != nil:
		out.State = control.StateRevoked
		out.Reason, out.Revoked = v.describeRevoked(m)
	default:
		v.describeStanding(m.Credential, &out)
	}
	return out
}

// StateOf is Describe for a machine in the roster, without what takes reading the log.
func (v View) StateOf(k *trust.Credential) control.Machine {
	v.brief = true
	return v.Describe(ledger.Machine{Credential: k})
}

// describeStanding adds what keeps out a machine that is in the roster.
func (v View) describeStanding(k *trust.Credential, out *control.Machine) {
	if entry := v.head.Roster.Entry(k.Slot); entry.Standing.Suspended() && k.Target().Ref().In(entry) {
		var reason string
		if !v.brief {
			reason, out.Suspended = v.describeSuspended(k.Slot)
		}
		if out.State != control.StateCutOff { // no resumption would let that in
			out.State, out.Reason = control.StateSuspended, reason
		}
	}
	switch blocked := v.denials.Blocks(k.Target()); {
	case blocked && !v.revoking()[k.Slot]:
		out.State, out.Reason, out.Suspending = control.StateBlocked, "it is blocked by a suspension that is not sealed yet", true
	case blocked, out.State == control.StateTrusted:
		if err := v.denials.Refuses(k); err != nil {
			out.State, out.Reason = control.StateBlocked, err.Error()
		}
	}
}

// explain is Describe with the gate really run, and its chain spelt out.
func (v View) explain(m ledger.Machine) control.Machine {
	out, state := v.Describe(m), v.head
	out.Owner = v.ownerOf(m.Credential)
	if out.Returns = v.returnsOf(m.Identity); out.State != control.StateTrusted {
		return out
	}
	if err := state.Gate(new(trust.Verifier), m.Credential); err != nil {
		out.State, out.Reason = control.StateBlocked, err.Error()
		return out
	}
	held := fmt.Sprintf("the roster at height %d holds this credential in slot %d", state.Height(), m.Slot)
	out.Chain = append([]string{held}, Chain(state.Authority(), m.Credential)...)
	return out
}

// Chain spells out the signatures from a node key to a current signer.
func Chain(a *trust.Authority, k *trust.Credential) []string {
	signer := &a.Signers[k.Voucher]
	chain := []string{
		fmt.Sprintf("node key %.16s (generation %d) is signed by identity %.16s", k.NodeKey, k.Generation, k.Identity),
		fmt.Sprintf("that identity, name and depot are signed by %s (key %.16s), logged at height %d", signer.Name, signer.SigningKey, k.Vouched),
	}
	if k.Relabelled > 0 {
		chain[1] = fmt.Sprintf("that identity is signed, as %s in %s, by %s (key %.16s), logged at height %d", k.First.Name, k.First.Depot, signer.Name, signer.SigningKey, k.Vouched)
		chain = append(chain, fmt.Sprintf("the log gave it its present name and depot at height %d", k.Relabelled))
	}
	for _, id := range k.Backers.IDs() {
		chain = append(chain, fmt.Sprintf("it joined on a token or permit of %s, whose cut-off would cover it too", SignerName(a, id)))
	}
	for signer.HandOver != nil {
		successor := &a.Signers[signer.HandOver.Successor]
		chain = append(chain, fmt.Sprintf("the vouches of %s up to height %d are adopted by %s (key %.16s)",
			signer.Name, signer.HandOver.CutOff.Height, successor.Name, successor.SigningKey))
		signer = successor
	}
	return append(chain, fmt.Sprintf("%s is a signer in epoch %d", signer.Name, a.Epoch))
}

// NewToken describes a token that has just been issued, secret and all.
func NewToken(t *trust.Token, label string) control.Token {
	return control.Token{ID: t.Grant.Key, Secret: t.Reveal(), Label: label, Depot: t.Grant.Depot, Uses: t.Grant.Uses,
		Expires: time.Unix(int64(t.Grant.Expires), 0).UTC(), State: control.TokenValid}
}
