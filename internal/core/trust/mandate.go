package trust

import (
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"meshlock/internal/core/codec"
)

// MaxActions is the most actions of one proposal.
const MaxActions = 1024

// An Action is something that takes approvals: a *Change, a *Revocation, a *Resumption, a *Reinstatement or an *Amendment.
type Action interface {
	kind() Kind
	codeAction(*codec.Coder)
}

// CodeAction codes an action with its kind.
func CodeAction(c *codec.Coder, action *Action) {
	var kind Kind
	if *action != nil {
		kind = (*action).kind()
	}
	if codec.Uint(c, &kind); c.Decoding() {
		*action = emptyAction(kind)
	}
	if *action == nil {
		c.Reject("%v is no action", kind)
		return
	}
	(*action).codeAction(c)
}

func emptyAction(kind Kind) Action {
	switch kind {
	case KindChange:
		return new(Change)
	case KindOrder:
		return new(Revocation)
	case KindResumption:
		return new(Resumption)
	case KindReinstate:
		return new(Reinstatement)
	case KindAmendment:
		return new(Amendment)
	default:
		return nil
	}
}

func leafOf(action Action) tlog.Hash {
	return tlog.RecordHash(codec.Encode(codec.Func(func(c *codec.Coder) { CodeAction(c, &action) })))
}

// A Mandate is what an approver signs: all the actions of one proposal, for one epoch of one branch.
// It is small whatever the actions are, and the log takes them in that epoch only.
type Mandate struct {
	Epoch uint32
	// Opening is the hash of the block that opened the epoch.
	Opening Hash
	// Nonce tells a proposal from an earlier one with the same actions, whose approvals were cancelled.
	Nonce uint64
	// Root is that of the Merkle tree of Actions actions.
	Actions uint32
	Root    Hash
}

// Code implements codec.Value.
func (m *Mandate) Code(c *codec.Coder) {
	codec.Uint(c, &m.Epoch)
	m.Opening.Code(c)
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Actions)
	m.Root.Code(c)
}

// Statement is what a signing key signs to approve.
func (m *Mandate) Statement(network Hash) Statement { return NewStatement("approve", network, m) }

// Hash names the proposal.
func (m *Mandate) Hash() Hash { return HashOf("mandate", m) }

// Of reports whether the mandate is for the epoch that a checkpoint opened.
func (m *Mandate) Of(opening *Checkpoint) bool {
	return m.Epoch == opening.Summary.Authority.Epoch && m.Opening == opening.Header.Hash()
}

// A Warrant places one action in its mandate. So each action of a large proposal travels and verifies alone.
type Warrant struct {
	Mandate
	Index uint32
	Path  []Hash
}

// Code implements codec.Value.
func (w *Warrant) Code(c *codec.Coder) {
	w.Mandate.Code(c)
	codec.Uint(c, &w.Index)
	codec.List(c, &w.Path, bits.Len(MaxActions))
}

// NewWarrants returns the warrant of each of 1 to MaxActions actions, for the epoch that a checkpoint opened.
func NewWarrants(opening *Checkpoint, nonce uint64, actions ...Action) ([]Warrant, error) {
	if len(actions) == 0 || len(actions) > MaxActions {
		return nil, ErrMalformed.with("a proposal has 1 to %d parts", MaxActions)
	}
	var stored []tlog.Hash
	tree := tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
		hashes := make([]tlog.Hash, len(indexes))
		for i, index := range indexes {
			hashes[i] = stored[index]
		}
		return hashes, nil
	})
	for i, action := range actions {
		more, err := tlog.StoredHashesForRecordHash(int64(i), leafOf(action), tree)
		if err != nil {
			return nil, err
		}
		stored = append(stored, more...)
	}
	root, err := tlog.TreeHash(int64(len(actions)), tree)
	if err != nil {
		return nil, err
	}
	mandate := Mandate{opening.Summary.Authority.Epoch, opening.Header.Hash(), nonce, uint32(len(actions)), Hash(root)}
	warrants := make([]Warrant, len(actions))
	for i := range warrants {
		path, err := tlog.ProveRecord(int64(len(actions)), int64(i), tree)
		if err != nil {
			return nil, err
		}
		warrants[i] = Warrant{Mandate: mandate, Index: uint32(i)}
		for _, hash := range path {
			warrants[i].Path = append(warrants[i].Path, Hash(hash))
		}
	}
	return warrants, nil
}

// covers reports whether an action is the one at the warrant's place.
func (w *Warrant) covers(action Action) bool {
	path := make(tlog.RecordProof, len(w.Path))
	for i := range path {
		path[i] = tlog.Hash(w.Path[i])
	}
	return w.Actions <= MaxActions && tlog.CheckRecord(path, int64(w.Actions), tlog.Hash(w.Root), int64(w.Index), leafOf(action)) == nil
}

// NewApproved returns the update that seals an approved action. The approvals are by rising signer.
func NewApproved(w Warrant, action Action, approvals []Vote) Update {
	u := Update{Kind: action.kind(), Warrant: &w, Approvals: approvals}
	u.setAction(action)
	return u
}

func (u *Update) setAction(action Action) {
	switch action := action.(type) {
	case *Change:
		u.Change = action
	case *Revocation:
		u.Revocation = action
	case *Resumption:
		u.Resumption = action
	case *Reinstatement:
		u.Reinstatement = action
	case *Amendment:
		u.Amendment = action
	}
}

// Action returns what an update with a Warrant has approvals for, and otherwise nil.
func (u *Update) Action() Action {
	switch {
	case u.Warrant == nil:
		return nil
	case u.Kind == KindChange && u.Change != nil:
		return u.Change
	case u.Kind == KindOrder && u.Revocation != nil:
		return u.Revocation
	case u.Kind == KindResumption && u.Resumption != nil:
		return u.Resumption
	case u.Kind == KindReinstate && u.Reinstatement != nil:
		return u.Reinstatement
	case u.Kind == KindAmendment && u.Amendment != nil:
		return u.Amendment
	default:
		return nil
	}
}

func (u *Update) codeApproved(c *codec.Coder) {
	if filled(&u.Warrant); c.Decoding() {
		u.setAction(emptyAction(u.Kind))
	}
	if action := u.Action(); action != nil {
		codeWarranted(c, u.Warrant, action, &u.Approvals)
	}
}

func codeWarranted(c *codec.Coder, w *Warrant, action Action, approvals *[]Vote) {
	w.Code(c)
	action.codeAction(c)
	CodeVotes(c, approvals)
}

// warranted adds an approved action's signatures to those to be checked, if they count in the epoch that a checkpoint opened.
// Every approver must be current and named once, so that one set of approvals cannot be padded into many.
func (k *Checkpoint) warranted(pending []signed, network Hash, w *Warrant, action Action, approvals []Vote) ([]signed, error) {
	authority := &k.Summary.Authority
	if !w.Of(k) {
		return pending, ErrWrongEpoch
	}
	if action == nil || !w.covers(action) {
		return pending, ErrMalformed
	}
	if err := authority.checkApprovers(approvals); err != nil {
		return pending, err
	}
	pending, _ = authority.approved(pending, w.Statement(network), approvals)
	return pending, nil
}

func (a *Authority) checkApprovers(approvals []Vote) error {
	for i, approval := range approvals {
		if a.Active(approval.Signer) == nil || i > 0 && approval.Signer <= approvals[i-1].Signer {
			return ErrNotSigner
		}
	}
	if len(approvals) < a.Approvals() {
		return ErrTooFewApprovals
	}
	return nil
}

// approvalsOf adds the signatures of an update's approvers to those to be checked, if they count in the epoch that a checkpoint opened.
func (k *Checkpoint) approvalsOf(pending []signed, network Hash, u *Update) ([]signed, error) {
	if u.Warrant != nil {
		return k.warranted(pending, network, u.Warrant, u.Action(), u.Approvals)
	}
	with, enough := k.Summary.Authority.approved(pending, u.oldApproved(network), u.Approvals)
	if !enough {
		return pending, ErrTooFewApprovals
	}
	return with, nil
}

// CheckApproved verifies that an update has the approvals that it needs in this epoch.
func (t *Trail) CheckApproved(v *Verifier, u *Update) error {
	return v.check(t.Opened().approvalsOf(nil, t.Network, u))
}

// A Cancel takes back its signer's approval of one proposal, for good. To approve the same actions again takes another nonce.
type Cancel struct {
	// Mandate is the proposal's Mandate.Hash.
	Mandate Hash
}

// Kind implements Record.
func (*Cancel) Kind() Kind { return KindCancel }

// Code implements codec.Value.
func (k *Cancel) Code(c *codec.Coder) { k.Mandate.Code(c) }

// Cancelled reports whether a signer has taken back its approval of a proposal.
func (g *Registry) Cancelled(signer SignerID, mandate Hash) bool {
	return g.CancelledAt(signer, mandate) > 0
}

// CancelledAt returns the height at which it did, or 0.
func (g *Registry) CancelledAt(signer SignerID, mandate Hash) uint64 {
	for ; g != nil; g = g.under {
		if height, found := g.cancels[approver{signer, mandate}]; found {
			return height
		}
	}
	return 0
}

// ActsAtOnce reports whether an approved update shuts machines out, or recovers the log, before it is sealed. The authority is that of its approvers.
func (u *Update) ActsAtOnce(a *Authority) bool {
	return u.Kind == KindOrder || u.Change != nil && (u.Recovers() || u.Change.RemovesStolen(a))
}

// CanApproveWithout reports whether an authority has enough approvers beside some signers.
func (a *Authority) CanApproveWithout(ids []SignerID) bool {
	return len(slices.DeleteFunc(a.ActiveIDs(), func(id SignerID) bool { return slices.Contains(ids, id) })) >= a.Approvals()
}

// NeedsAny reports whether an update is the act of one of some suspected signers, or has too few approvals without them.
// It is false of what ActsAtOnce, since leaving that unsealed would stop nothing, and where the others could approve nothing.
func (u *Update) NeedsAny(a *Authority, suspects []SignerID) bool {
	if _, sequenced := u.Kind.Sequence(); sequenced || u.Kind == KindHold || u.Kind == KindDenial {
		return slices.Contains(suspects, u.Signer)
	}
	others := slices.DeleteFunc(slices.Clone(u.Approvals), func(v Vote) bool { return slices.Contains(suspects, v.Signer) })
	return len(others) < min(len(u.Approvals), a.Approvals()) && !u.ActsAtOnce(a) && a.CanApproveWithout(suspects)
}

// CheckCancels returns ErrDiscarded if an update has too few approvals without those that were taken back.
//
// The rules exempt what ActsAtOnce. Servers that cross a gap may differ in the cancellations that they know,
// and package blocklist keeps an honest leader from sealing a denial that was called off.
func (g *Registry) CheckCancels(a *Authority, u *Update) error {
	if !u.ActsAtOnce(a) && u.LacksApprovals(a, g.Cancelled) {
		return ErrDiscarded
	}
	return nil
}

// LacksApprovals reports whether an update with a Warrant has too few without those that were taken back.
func (u *Update) LacksApprovals(a *Authority, cancelled func(signer SignerID, mandate Hash) bool) bool {
	standing, mandate := 0, u.Warrant.Hash()
	for _, approval := range u.Approvals {
		if !cancelled(approval.Signer, mandate) {
			standing++
		}
	}
	return standing < a.Approvals()
}
