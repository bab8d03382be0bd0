package agent

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
)

const (
	keptRefusals = 16
	refusalQuiet = time.Second // between two in the log
	// notableSkew is the error of a clock that fleet status mentions.
	notableSkew = time.Minute
)

// A Standing is a machine's place in its network, in one word.
type Standing string

// Only a member passes traffic, and one whose disk alone has yet to catch up.
const (
	StandingJoining    Standing = "joining"
	StandingCatchingUp Standing = "catching-up"
	StandingMember     Standing = "member"
	StandingSuspended  Standing = "suspended"
	StandingDisplaced  Standing = "displaced" // by a clone
	StandingDeparted   Standing = "departed"  // revoked, or left
)

// A Refusal is a machine that was turned away. Its credential is only a claim.
type Refusal struct {
	// Credential is nil if it was the other machine that refused this one.
	Credential *trust.Credential
	From       netip.AddrPort
	Height     uint64
	Cause      error
}

type refusals struct {
	latest     []Refusal
	count      uint64
	quietUntil time.Duration
}

func (r *refusals) add(env node.Env, tell func(Refusal), refusal Refusal) {
	r.count++
	r.keep(refusal)
	if now := env.Uptime(); now >= r.quietUntil {
		r.quietUntil = now + refusalQuiet
		env.Log().Warn("refused a peer", "claims", refusal.Credential.Name, "from", refusal.From, "reason", refusal.Cause.Error())
	}
	if tell != nil {
		tell(refusal)
	}
}

func (r *refusals) keep(refusal Refusal) {
	r.latest = append(r.latest[max(0, len(r.latest)+1-keptRefusals):], refusal)
}

// Status is a machine's view of itself.
type Status struct {
	Standing Standing
	// NoTraffic says why the machine passes none. It is nil for a member.
	NoTraffic error
	// Problem is what holds up a join or a rotation, or why peers refuse this
	// machine.
	Problem error
	// Objection is why its own credential fails the gate at its own head. No replica's word sets it.
	Objection error

	Network  trust.Hash
	Identity trust.PublicKey
	// Credential is nil, and Address unset, until the machine has joined.
	Credential *trust.Credential
	Address    netip.Addr
	Rotating   bool
	// RotationLate says that the weekly rotation is two days overdue.
	RotationLate bool
	// KeyMade is the log's time when the node key came into use, if known.
	KeyMade time.Time

	// Head is the durable head by which it judges, or zero after a start on a disk that cannot sync.
	Head trust.Head
	// Epoch is the newest that the disk proves, which may be above the head.
	Epoch    uint32
	Machines uint32
	LockOff  bool
	// Denials counts those in force that are durable.
	Denials int
	Trouble blocklist.Trouble
	// Behind says that the head is below one that the machine has had, or that its token pins.
	Behind bool
	// Stale says that nothing has lately shown the head to be the newest.
	Stale bool
	// Relay is the machine's place in its depot's tree.
	Relay relay.Status
	// ClockSkew is how far the wall clock is ahead of the network's.
	ClockSkew time.Duration

	Alarms []Alarm
	Fork   *trust.Fork
	// DiskError is set while writes fail or hang. Damage is what the start found wrong
	// with the stored state, and what was done about it.
	DiskError, Damage error
	// TmpfsCopyError is set while the view cannot be kept in memory for the next start.
	TmpfsCopyError error

	Peers []Peer
	// Refused counts the peers turned away, and Refusals holds the latest, with those in which this machine was.
	Refused  uint64
	Refusals []Refusal
}

// Status reports on the machine.
func (a *Agent) Status() Status {
	s := Status{
		Standing: a.standing(), NoTraffic: a.ready(), Problem: a.problem(),
		Network: a.keys.network, Identity: a.identity.Public(), Credential: a.self.credential,
		LockOff: a.lockOff, Stale: true, DiskError: a.writer.Err(), Damage: a.damageReport(),
		Refused: a.refusals.count, Refusals: slices.Clone(a.refusals.latest),
	}
	if s.NoTraffic == nil {
		s.Objection = a.objection(a.self.credential)
	}
	if a.keys.credential != nil {
		s.Address, s.Rotating = a.keys.credential.MeshAddress(), a.rotation.wanted || a.keys.submitted() != nil
	}
	if made := a.keys.rotated.logTime; made != 0 {
		s.KeyMade = time.UnixMilli(int64(made))
	}
	if a.keys.cloned {
		s.Alarms = append(s.Alarms, AlarmClone)
	}
	for p := range a.peers.All() {
		s.Peers = append(s.Peers, p.Peer)
	}
	if stored := a.Reported(); stored != nil {
		s.Head, s.Epoch, s.Machines = stored.Head(), a.chain.Proved().Authority().Epoch, stored.Summary.Machines
	}
	if a.feed != nil {
		s.Relay, s.RotationLate, s.Behind = a.relay.Status(), a.rotation.late(), a.behind()
		s.Denials, s.Stale, s.ClockSkew = a.kept.inForce, a.feed.Stale(), a.feed.Skew()
		s.Trouble, s.TmpfsCopyError = a.trouble(), a.chain.TmpfsCopyErr()
		if s.Fork = a.feed.Fork(); a.feed.Forked() {
			s.Alarms = append(s.Alarms, AlarmFork)
		}
	}
	return s
}

// report is the machine's answer to a poll of the fleet.
func (a *Agent) report() (wire.Report, bool) {
	stored := a.Stored()
	if a.self.credential == nil || stored == nil {
		return wire.Report{}, false
	}
	var conditions wire.Condition
	if a.cfg.Conditions != nil {
		conditions = a.cfg.Conditions()
	}
	for condition, holds := range map[wire.Condition]bool{
		wire.LockOff:       a.lockOff,
		wire.LockUnstored:  a.lockOff && !a.kept.lockOff,
		wire.Stale:         a.feed.Stale(),
		wire.CloneAlarm:    a.keys.cloned,
		wire.ForkAlarm:     a.feed.Forked(),
		wire.DenialAlarm:   a.trouble().Any(),
		wire.DiskFailing:   a.writer.Err() != nil || a.damageReport() != nil || a.chain.TmpfsCopyErr() != nil,
		wire.NoTraffic:     a.ready() != nil,
		wire.ClockSkewed:   a.feed.Skew().Abs() > notableSkew,
		wire.RotationLate:  a.rotation.late(),
		wire.ShortOfRelays: a.relay != nil && a.relay.Status().ShortOfRelays,
		wire.KnowsMore:     a.feed.Sight().Height() > stored.Height(),
	} {
		if holds {
			conditions |= condition
		}
	}
	return wire.Report{Slot: a.self.credential.Slot, SyncSummary: a.feed.SyncSummaryOf(stored, a.kept.digest), Conditions: conditions}, true
}

func (a *Agent) trouble() blocklist.Trouble { return a.excluded.Allay(a.head, a.denials.Trouble()) }

func (a *Agent) standing() Standing {
	switch err := a.ready(); {
	case errors.Is(err, ErrDeparted):
		return StandingDeparted
	case a.joining != nil:
		return StandingJoining
	case errors.Is(err, ErrSuspended):
		return StandingSuspended
	case errors.Is(err, ErrCloned):
		return StandingDisplaced
	case err != nil:
		return StandingCatchingUp
	}
	// A member's head never goes back, and the one that it reports is the stored one.
	if stored, _ := a.chain.Stored(); stored.Height() < max(a.keys.floor, a.keys.credential.Admitted) {
		return StandingCatchingUp
	}
	return StandingMember
}

var errUnsealed = errors.New("a replica is linked, but has not had the request sealed; `meshlock doctor` on a signer says what is missing")

var errIssuerSilent = errors.New("a replica answers, but no signer has admitted this machine; the signer that issued the token, or too many of the others, may be down or busy")

var errOwnUnknown = errors.New("its slot holds a credential that its disk lacks, and nobody has supplied that; " +
	"if the servers lost it too, as in a recovery, the machine must be revoked and join again")

// delayOf says why a request has not ended. A replica answers only once it is sealed, so its silence is no fault of its own.
func (a *Agent) delayOf(call *client.Call) error {
	if errors.Is(call.Problem(), client.ErrUnanswered) && len(a.client.Links()) > 0 {
		return errUnsealed
	}
	return call.Problem()
}

func (a *Agent) problem() error {
	switch j, r := a.joining, &a.rotation; {
	case a.keys.departed:
	case j != nil && a.self.credential != nil:
		return a.unstored()
	case j != nil && j.refusal != nil:
		return j.refusal
	case j != nil && a.keys.enrolment != nil && a.keys.enrolment.Token == nil:
		return errors.New("waiting for a signer to admit this machine's application")
	case j != nil && a.keys.genesis == nil && j.genesisCall != nil:
		return a.delayOf(j.genesisCall)
	case j != nil && j.call != nil && j.putOff && len(a.client.Links()) > 0:
		return errIssuerSilent
	case j != nil && j.call != nil:
		return a.delayOf(j.call)
	case r.problem != nil:
		return r.problem
	case r.call != nil:
		return a.delayOf(r.call)
	case a.self.lookup != nil && !a.self.inRoster:
		return errOwnUnknown
	case a.ready() == nil:
		return a.objection(a.self.credential)
	}
	return nil
}
