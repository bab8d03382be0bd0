package doctor

import (
	"slices"
	"strings"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/role/agent"
)

// maxSkew is well above the age of a fresh block or beacon, against which a clock is judged.
const maxSkew = time.Minute

// renewalTime is the notice that an operator gets of the end of a certificate or a permit.
const renewalTime = 14 * 24 * time.Hour

func (e *exam) checkStatus(s *control.Status) {
	unlisted := e.isUnlisted(s)
	switch {
	case !s.Ready && unlisted:
		e.found(Failure, "process", "stop it if it was removed; if it is new, on a signer: meshlock replica add", "running, but not ready: %s", s.Problem)
	case !s.Ready:
		e.found(Failure, "process", adviceFor(s), "running, but not ready: %s", s.Problem)
	case s.Unhealthy() != "":
		e.found(Failure, "process", "see the checks below, and run this on the replicas", "running, but no change can be sealed through it: %s", s.Unhealthy())
	case s.Problem != "":
		e.found(Warning, "process", "see the checks below, and the node's log", "%s", s.Problem)
	case s.Restarts > 0:
		e.found(Warning, "process", "look for errors in the node's log", "ready, but it has failed and started again %d times", s.Restarts)
	default:
		e.ok("process", "the %s is ready, at height %d", s.Role, s.Height)
	}
	for _, alarm := range s.Alarms {
		e.found(Failure, "alarm", "see docs/runbooks.md", "%s", alarm)
	}
	if left := time.Until(s.APICertificateEnds); left > 0 && left < renewalTime {
		e.found(Warning, "certificate", "renew its file; the signer then serves the new one", "the API's certificate expires at %s", s.APICertificateEnds.UTC().Format(time.RFC3339))
	}
	if s.Agent != nil {
		e.checkAccess(s.Agent)
		for _, trouble := range s.Agent.Troubles {
			level := Warning
			if trouble.Serious {
				level = Failure
			}
			e.found(level, trouble.Check, trouble.Next, "%s", trouble.Detail)
		}
		if s.Agent.Reach == relay.DialsOutOnly && (s.Authority == nil || len(s.Authority.Relays) == 0) {
			e.found(Warning, "reach", "if others are to dial it, name a relay with `meshlock relay add`, or forward its ports and give it --advertise",
				"this machine can only dial out: it hears every revocation, but must open each tunnel to another depot itself")
		} else if s.Agent.ShortOfRelays {
			e.found(Warning, "relays", "run this on a signer, which names the relays that are down; and let this site out to their ports",
				"this root can only dial out, and has links to %d of the %d relays; its depot should have two", s.Agent.RelayLinks, len(s.Authority.Relays))
		}
	}
	if s.Authority == nil {
		return
	}
	if s.LockOff {
		e.found(Failure, "lock", "on a signer: meshlock enable", "the lock is off")
	}
	e.checkClock(s)
	if r := s.Replica; r != nil && !unlisted {
		if all := len(s.Authority.Replicas); r.Storing > 0 && r.Storing < all {
			e.found(Warning, "storage", "run this on the others", "this replica hears %d of %d that can store a block", r.Storing, all)
		}
		e.checkQuorum(s, r.Signers, r.Votes)
	}
	if r := s.Signer; r != nil && r.Trusted {
		e.checkQuorum(s, r.Signers, r.Votes)
		e.checkUpgrade(s)
		if r.Budget == 0 {
			e.found(Warning, "budget", "meshlock signer refill", "this signer has no ticket, so it can revoke no machine alone")
		}
		if r.Proposals > 0 {
			e.found(Warning, "proposals", "meshlock proposal list", "%d waiting to be approved or sealed", r.Proposals)
		}
	}
}

// isUnlisted reports whether this is a replica that signers have no reason to link to, so that it cannot count them.
func (e *exam) isUnlisted(s *control.Status) bool {
	card, err := e.dir.Card()
	if err != nil || s.Replica == nil || s.Authority == nil {
		return false
	}
	members := s.Coordinators
	if len(members) == 0 {
		members = s.Authority.Replicas
	}
	return !slices.ContainsFunc(members, func(r control.Replica) bool { return r.Key == card.Key })
}

func adviceFor(s *control.Status) string {
	switch {
	case s.Agent != nil && s.Agent.Standing == control.StateSuspended:
		return "on a signer, `meshlock show` says who suspended this machine, and `meshlock resume` lets it back in"
	case s.Agent != nil && (s.Agent.Standing == "" || s.Agent.Standing == control.StandingDeparted):
		return "meshlock join, with a new token; or if it was revoked by mistake, `meshlock reinstate` on a signer"
	case s.Agent != nil && s.Agent.Member:
		return "see the checks below"
	case s.Agent != nil && s.Agent.Standing == string(agent.StandingJoining):
		return "the signer that is to admit it must be running, a quorum too, and a replica reachable"
	case s.Agent != nil:
		return "on a signer, `meshlock show` this machine; and check that a replica or another machine can be reached"
	case s.Signer != nil && !s.Signer.Trusted:
		return "on a current signer: meshlock signer add, with a new key if this one was removed"
	}
	return "start what it waits for, and any replica or signer that is missing below"
}

func (e *exam) checkClock(s *control.Status) {
	if s.Stale {
		e.found(Warning, "freshness", "check the replicas, the quorum and the servers' clocks; traffic goes on meanwhile", "nothing has lately shown height %d to be the newest", s.Height)
	}
	switch skew := s.ClockSkew.Round(time.Second); {
	case skew.Abs() > maxSkew:
		e.found(Warning, "clock", "set the clock; beacons, tokens' expiry and the dates in the log depend on the servers' clocks", "this clock differs from the network's by %v", skew)
	case s.ClockSkew == 0 && !s.Stale && (s.Signer == nil || !s.Ready): // a signer's clock may be the median
		e.ok("clock", "not compared yet: that takes a new block or beacon")
	case !s.Stale:
		e.ok("clock", "within %v of the network's", maxSkew)
	}
}

func (e *exam) checkQuorum(s *control.Status, heard []string, votes int) {
	if s.Signer != nil && s.Signer.Replicas == 0 {
		e.found(Warning, "quorum", "bring back the replicas first", "which signers are up is not known, since they hear each other through the replicas")
		return
	}
	if s.Replica != nil && s.Replica.LeaderAddress == "" && len(heard)+len(s.Unable) == 0 {
		e.found(Warning, "quorum", "run this on a signer; if `meshlock replica list` there lacks this replica, it was removed, so stop it",
			"which signers are up is not known, since this replica hears none and has no leader")
		return
	}
	a := s.Authority
	var missing, steps []string
	for _, signer := range a.Signers {
		if signer.Votes > 0 && !slices.Contains(heard, signer.Name) && !slices.Contains(s.Unable, signer.Name) {
			missing = append(missing, signer.Name)
		}
	}
	if len(missing) > 0 {
		steps = append(steps, "start or reconnect "+strings.Join(missing, ", "))
	}
	if len(s.Unable) > 0 {
		steps = append(steps, "these run but cannot vote, and `meshlock doctor` there says why: "+strings.Join(s.Unable, ", "))
	}
	if len(s.Starting) > 0 {
		steps = append(steps, "signers that have just started wait for machines before they vote: "+strings.Join(s.Starting, ", ")+
			". If that lasts, switch on the depots that `meshlock status` names there, or else run `meshlock recover` there")
	}
	next := strings.Join(steps, "; ")
	switch margin := votes - a.Quorum; {
	case margin < 0:
		e.found(Failure, "quorum", next, "%d of %d votes are up, and a seal needs %d: nothing can be sealed", votes, a.Votes, a.Quorum)
	case len(steps) > 0:
		e.found(Warning, "quorum", next, "%d of %d votes are up; %d more may be lost", votes, a.Votes, margin)
	case margin == 0:
		e.found(Warning, "quorum", "meshlock signer add", "all %d votes are up, and a seal needs every one", votes)
	default:
		e.ok("quorum", "all %d votes are up; %d may be lost", votes, margin)
	}
}
