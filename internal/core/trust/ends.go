package trust

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// Some machines end although nobody commands it: their time is up, or they stay away. No rule of the log reads a clock or
// knows who runs. So each voter judges for itself and signs a Ballot, and a machine ends if a quorum's ballots name it.
// That takes no ticket and opens no epoch.

// A Cause says why machines end.
type Cause uint8

const (
	// CauseTime revokes a machine whose roster.Term is over.
	CauseTime Cause = iota
	// CauseIdle suspends a machine that has been silent for its IdleLimit. Any signer that may grant its tags can resume it.
	CauseIdle
	// CauseAbandoned revokes a machine that was suspended as idle, and has been silent for as long again.
	CauseAbandoned
	Causes
)

// Does returns the kind of the effect.
func (c Cause) Does() Kind {
	if c == CauseIdle {
		return KindSuspend
	}
	return KindRevoke
}

// endingLife is the blocks for which ballots count, so a coordinator cannot keep them for a machine that comes back.
const endingLife = 1024

// DefaultExpireRate is the Settings' ExpireRate unless approvers have set one.
const DefaultExpireRate = 10

// IdleLimit returns the seconds for which a machine may be silent, or 0 if it may be for ever.
func (s *Settings) IdleLimit(term roster.Term) uint64 {
	if term.Idle > 0 {
		return uint64(term.Idle)
	}
	return s.ExpireAfter
}

// An Ending is a question to the voters: which of these machines are to end?
// Its counts are those of all suspensions so far, so no ballot acts after a resumption.
type Ending struct {
	Cause Cause
	List
}

// NewEnding lists up to MaxItems machines that are in at this head, by rising slot.
func (s *State) NewEnding(cause Cause, slots []uint32) *Ending {
	e := &Ending{cause, List{Seen: s.Height()}}
	for _, slot := range slots {
		entry := s.Roster.Entry(slot)
		e.Machines = append(e.Machines, Listed{slot, entry.Occupant, entry.Standing.Times})
	}
	return e
}

// Code implements codec.Value.
func (e *Ending) Code(c *codec.Coder) {
	codec.Uint(c, &e.Cause)
	if e.code(c, true); e.Cause >= Causes {
		c.Reject("unknown cause %d", e.Cause)
	}
}

// A Ballot is one voter's answer to an Ending. Voters need not agree, so one round of mail is enough.
type Ballot struct {
	// Ends has a bit for each machine, the lowest first.
	Ends []byte
	Vote
}

// Code implements codec.Value.
func (b *Ballot) Code(c *codec.Coder) {
	c.Bytes(&b.Ends, (MaxItems+7)/8)
	b.Vote.Code(c)
}

// NewBallot returns a ballot on the items for which ends is true. Its voter has yet to sign its Statement.
func (e *Ending) NewBallot(voter SignerID, ends func(item int) bool) Ballot {
	b := Ballot{make([]byte, (len(e.Machines)+7)/8), Vote{Signer: voter}}
	for item := range e.Machines {
		if ends(item) {
			b.Ends[item/8] |= 1 << (item % 8)
		}
	}
	return b
}

// Names reports whether the ballot is for ending an item.
func (b *Ballot) Names(item int) bool { return item/8 < len(b.Ends) && b.Ends[item/8]>>(item%8)&1 == 1 }

// Statement is what a sealing key signs for a ballot. It counts only in the run and the epoch of a head, so
// not on another branch, after a recovery, or once approvers have changed the policy or the signers.
func (e *Ending) Statement(network Hash, at *Summary, b *Ballot) Statement {
	run := at.Extension.Lineage.Current()
	return NewStatement("end machines", network, codec.Func(func(c *codec.Coder) {
		c.Fixed(run[:])
		codec.Uint(c, &at.Authority.Epoch)
		e.Code(c)
		c.Bytes(&b.Ends, len(b.Ends))
	}))
}

// Carried reports whether the ballots that name an item are a quorum. They must be of different signers.
func (a *Authority) Carried(ballots []Ballot, item int) bool {
	weight := 0
	for i := range ballots {
		if ballots[i].Names(item) {
			weight += a.Weight(ballots[i].Signer)
		}
	}
	return weight >= a.Quorum()
}

// NewEnd returns the update of an Ending. The ballots are by rising signer.
func NewEnd(e *Ending, ballots []Ballot) Update {
	return Update{Kind: KindEnd, Ending: e, Ballots: ballots}
}

// fits reports whether the block at a height may hold the Ending.
func (e *Ending) fits(height uint64) bool { return e.Seen < height && height-e.Seen <= endingLife }

// ballots adds the signatures of an end's ballots to those to be checked, if they are a quorum's.
func (s *Summary) ballots(pending []signed, network Hash, u *Update) ([]signed, error) {
	authority, weight := &s.Authority, 0
	for i := range u.Ballots {
		b := &u.Ballots[i]
		if authority.Weight(b.Signer) == 0 || i > 0 && b.Signer <= u.Ballots[i-1].Signer {
			return nil, ErrNoQuorum
		}
		weight += authority.Weight(b.Signer)
		pending = append(pending, bySigner(authority.Signers[b.Signer].SealingKey, u.Ending.Statement(network, s, b), b.Signature))
	}
	if weight < authority.Quorum() {
		return nil, ErrNoQuorum
	}
	return pending, nil
}

func (r *run) authorizeEnd(u *Update) error {
	if !u.Ending.fits(r.height) {
		return ErrNothingToDo
	}
	// The ballots go by the parent's run. In a quiet log the signers' starts wait for this very block.
	voted := Summary{Authority: r.summary.Authority, Extension: Extension{Lineage: r.lineage}}
	pending, err := voted.ballots(r.pending, r.network, u)
	if err == nil {
		r.pending = pending
	}
	return err
}

// EndsAny reports whether an end would take effect in the next block, if its signatures are good.
func (s *State) EndsAny(u *Update) bool {
	for item := range u.Ending.Machines {
		if s.MayEnd(u.Ending, item) && s.Authority().Carried(u.Ballots, item) {
			return true
		}
	}
	return false
}

// MayEnd reports whether the rules let an item of an Ending take effect in the next block, if a quorum is for it.
func (s *State) MayEnd(e *Ending, item int) bool {
	entry := s.Roster.Entry(e.Machines[item].Slot)
	return e.fits(s.Height()+1) && e.Ref(item).In(entry) && e.refusal(s.Settings(), item, entry) == 0
}

func (e *Ending) refusal(settings *Settings, item int, entry roster.Entry) Refusal {
	standing := entry.Standing
	switch {
	case e.Cause == CauseTime && entry.Binding.Term.Until == 0:
		return ErrNothingToDo
	case e.Cause == CauseTime:
		return 0
	case settings.NamesRelay(e.Ref(item)):
		return ErrRelay
	case standing.Times != e.Machines[item].Count:
		return ErrSuspendedAgain
	case settings.IdleLimit(entry.Binding.Term) == 0,
		e.Cause == CauseIdle && standing.Suspended(),
		e.Cause == CauseAbandoned && standing.Holder != roster.Idleness:
		return ErrNothingToDo
	}
	return 0
}

func (r *run) end(u *Update, item int, o Outcome) Refusal {
	e := u.Ending
	old, refusal := r.named(e.Ref(item), o)
	if refusal == 0 {
		refusal = e.refusal(&r.summary.Extension.Settings, item, r.roster.Entry(old.Slot))
	}
	switch {
	case refusal != 0:
		return refusal
	case !r.summary.Authority.Carried(u.Ballots, item):
		return ErrNoQuorum
	case e.Cause == CauseIdle:
		r.suspend(old, roster.Idleness)
	default:
		r.vacate(KindRevoke, old)
	}
	return 0
}

// A Life is what a batch of tokens says of how its machines begin and end. It is zero for most.
type Life struct {
	// MemberFor is the seconds from a machine's admission to its end, and Idle is as in its roster.Term. Either may be 0.
	MemberFor, Idle uint32
	// Name is set for a token that replaces a machine, and is the only name that it admits.
	// The issuer revokes Replaces, by a Hold, when the new machine asks to join.
	Name     string
	Replaces Target
}

// Code implements codec.Value.
func (l *Life) Code(c *codec.Coder) {
	codec.Uint(c, &l.MemberFor)
	codec.Uint(c, &l.Idle)
	if c.String(&l.Name, MaxName); l.Name != "" {
		l.Replaces.Code(c)
	}
}

// TermAt returns the term of a machine that a token admits at a time, in Unix seconds.
func (t RecordedToken) TermAt(now uint64) roster.Term {
	life := &t.Batch().Life
	term := roster.Term{Idle: life.Idle}
	if life.MemberFor > 0 {
		term.Until = min(min(now, t.Expires, roster.MaxUntil)+uint64(life.MemberFor), roster.MaxUntil)
	}
	return term
}

// refusesLife lets no signer give a machine more time than if it had joined as its token expired.
func (t RecordedToken) refusesLife(a *Admission) Refusal {
	name, latest := t.Batch().Life.Name, t.TermAt(t.Expires)
	switch {
	case a.Term.Idle != latest.Idle || a.Term.Until > latest.Until || a.Term.Until == 0 && latest.Until > 0:
		return ErrTokenForged
	case name != "" && FoldName(name) != FoldName(a.Name):
		return ErrTokenName
	}
	return 0
}
