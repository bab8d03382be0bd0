package trust

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/roster"
)

// A Heal brings into the log what another branch had ended, and in the end supersedes that branch.
//
// It needs no approval and no ticket. Each signer works it out from the rival's head and roster, and votes for it with its
// sealing key. The update carries a quorum of those votes, so neither the block's voters nor the machines need the rival.
type Heal struct {
	// Rival is the head of the other branch.
	Rival Head
	// Ends are the machines that it has revoked, suspended or taken tags from, and Tokens the tokens and permits that it may have ended.
	Ends   []HealEnd
	Tokens []PublicKey
	// Final is set once the log, with this update, has all that the rival enforces.
	Final *Healing
	Votes []Vote
}

// HealOf returns a heal that comes from no branch. With it a quorum of signers finishes what approvers have asked for,
// such as a denial that another change overtook. It has the name of that subject in the place of a rival head.
func HealOf(subject Hash, ends []HealEnd) *Heal { return &Heal{Rival: Head{Hash: subject}, Ends: ends} }

// HasSubject reports whether the heal is a HealOf.
func (h *Heal) HasSubject() bool {
	return h.Final == nil && h.Rival.Height == 0 && h.Rival.Hash != Hash{}
}

// Suspension returns the end that suspends a machine until approvers resume it. While the log can suspend nobody, it revokes the machine.
func (s *Settings) Suspension(machine Ref) HealEnd {
	if !s.OldAgentsEnded {
		return HealEnd{Machine: machine}
	}
	return HealEnd{Machine: machine, Standing: roster.Standing{Holder: roster.Approvers}}
}

// A HealEnd is a machine that the rival is stricter with than the log.
type HealEnd struct {
	Machine Ref
	// Standing is the rival's, if that has suspended the machine. Otherwise it is zero.
	Standing roster.Standing
	// Untag are the tags that the machine is to lose. With neither those nor a Standing, it is revoked.
	Untag roster.Tags
}

// Does returns the kind of the effect.
func (e *HealEnd) Does() Kind {
	switch {
	case e.Standing.Suspended():
		return KindSuspend
	case e.Untag != "":
		return KindAmend
	default:
		return KindRevoke
	}
}

// Code implements codec.Value.
func (e *HealEnd) Code(c *codec.Coder) {
	e.Machine.Code(c)
	e.Standing.Code(c)
	e.Untag.Code(c)
}

// A Healing lets the rival's machines move to the log.
type Healing struct {
	// Shared is a height up to which the branches are proved to be the same. It is the rival's own if the log has that block.
	Shared uint64
	// Stretches let the machines at the rival's ancestors move too.
	Stretches []lineage.Stretch
	// NextAddress is the rival's. The log skips the mesh addresses that were given out there.
	NextAddress uint32
	// NewEpoch ends the open proposals, since the rival may have cancelled some.
	NewEpoch bool
}

// Code implements codec.Value.
func (h *Healing) Code(c *codec.Coder) {
	codec.Uint(c, &h.Shared)
	codec.List(c, &h.Stretches, lineage.MaxRuns)
	codec.Uint(c, &h.NextAddress)
	c.Bool(&h.NewEpoch)
}

func (h *Heal) codeSigned(c *codec.Coder) {
	h.Rival.Code(c)
	codec.List(c, &h.Ends, MaxItems)
	codec.List(c, &h.Tokens, MaxItems)
	codec.Optional(c, &h.Final)
}

// Code implements codec.Value.
func (h *Heal) Code(c *codec.Coder) {
	h.codeSigned(c)
	CodeVotes(c, &h.Votes)
}

// Items counts the machines, tokens and permits that the heal ends.
func (h *Heal) Items() int { return len(h.Ends) + len(h.Tokens) }

// Statement is what signers vote for at a head. A vote counts once, and only in the run and epoch in which it was given:
// signers that have started again may have been restored to before the revocations that it took for granted.
func (h *Heal) Statement(network Hash, at *Summary) Statement {
	run := at.Extension.Lineage.Current()
	return NewStatement("heal", network, codec.Func(func(c *codec.Coder) {
		c.Fixed(run[:])
		codec.Uint(c, &at.Authority.Epoch)
		codec.Uint(c, &at.Extension.Healed.Count)
		h.codeSigned(c)
	}))
}

// Healed is what the state remembers of heals.
type Healed struct {
	Count uint64
	// Rivals are the latest heads that the log has superseded, the oldest first.
	Rivals []Superseded
}

// Code implements codec.Value.
func (h *Healed) Code(c *codec.Coder) {
	codec.Uint(c, &h.Count)
	codec.List(c, &h.Rivals, lineage.MaxRuns)
}

// Superseded is the head of a branch that has been healed, and Shared is as in its Healing.
type Superseded struct {
	Head
	Shared uint64
}

// Code implements codec.Value.
func (s *Superseded) Code(c *codec.Coder) {
	s.Head.Code(c)
	codec.Uint(c, &s.Shared)
}

// Names reports whether the log has superseded a block.
func (h *Healed) Names(head Head) bool {
	return slices.ContainsFunc(h.Rivals, func(s Superseded) bool { return s.Head == head })
}

// Disowns reports whether it has superseded a block that is not its own.
func (h *Healed) Disowns(head Head) bool {
	return slices.ContainsFunc(h.Rivals, func(s Superseded) bool { return s.Head == head && s.Shared < s.Height })
}

func (r *run) authorizeHeal(h *Heal) error {
	if h == nil || h.Items() == 0 && h.Final == nil {
		return ErrMalformed
	}
	pending, err := r.summary.Authority.quorum(r.pending, h.Statement(r.network, &r.summary), h.Votes)
	if err == nil {
		r.pending = pending
	}
	return err
}

func (r *run) openHeal(h *Heal) {
	extension, final := &r.summary.Extension, h.Final
	extension.Healed.Count++
	if final == nil {
		return
	}
	rivals := append(slices.Clip(extension.Healed.Rivals), Superseded{h.Rival, final.Shared})
	extension.Healed.Rivals = rivals[max(0, len(rivals)-lineage.MaxRuns):]
	extension.Lineage = extension.Lineage.Supersede(final.Stretches)
	extension.NextAddress = max(extension.NextAddress, final.NextAddress)
	if final.NewEpoch {
		r.summary.Authority = r.summary.Authority.Next()
		r.authority = r.summary.Authority.Hash()
	}
}

// heal applies one item: the Ends come first, and then the Tokens.
func (r *run) heal(h *Heal, item int, o Outcome) Refusal {
	if item >= len(h.Ends) {
		r.effects = append(r.effects, Effect{Kind: KindWithdraw, Token: h.Tokens[item-len(h.Ends)]})
		return 0
	}
	end := &h.Ends[item]
	old, refusal := r.named(end.Machine, o)
	switch {
	case refusal != 0:
		return refusal
	case end.Does() == KindRevoke:
		r.vacate(KindRevoke, old)
		return 0
	case end.Does() == KindAmend:
		r.retag(old.Slot, r.roster.Entry(old.Slot).Binding.Tags.Without(end.Untag))
		r.effects = append(r.effects, Effect{Kind: KindAmend, Old: old, New: old})
		return 0
	}
	// The count passes the rival's, so that no resumption which was signed there can end this suspension.
	if entry := r.roster.Entry(old.Slot); end.Standing.After(entry.Standing) {
		entry.Standing.Times = end.Standing.Times
		r.roster.Set(old.Slot, entry)
	}
	if end.Standing.Holder == roster.Idleness {
		r.suspend(old, roster.Idleness)
	} else {
		r.suspend(old, roster.Approvers)
	}
	return 0
}

// OpensEpoch reports whether an update ends its block, because the next is of another epoch.
func (u *Update) OpensEpoch() bool {
	return u.Kind == KindChange || u.Heal != nil && u.Heal.Final != nil && u.Heal.Final.NewEpoch
}
