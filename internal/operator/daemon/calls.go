package daemon

import (
	"context"
	"errors"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/replica"
	"meshlock/internal/role/signer"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/draft"
)

// await runs call as a callback of the role, and waits until it calls done.
// Only its first call of done counts. A call that has waited for a disk to be mended is made again in the next life.
func await[T, R any](ctx context.Context, s *supervisor[T], call func(role T, done func(R, error))) (R, error) {
	for {
		s.revive(ctx)
		if reply, err := awaitLiving(ctx, s, call); !errors.Is(err, errMended) || ctx.Err() != nil {
			return reply, err
		}
	}
}

// awaitLiving is await for a look that starts no role.
func awaitLiving[T, R any](ctx context.Context, s *supervisor[T], call func(role T, done func(R, error))) (R, error) {
	type outcome struct {
		reply R
		err   error
	}
	var none R
	l, err := s.living()
	if err != nil {
		return none, err
	}
	finished := make(chan outcome, 1)
	l.host.Post(func() {
		if control.Abandoned(ctx) {
			finished <- outcome{err: context.Canceled}
			return
		}
		if required := control.RequiredHeight(ctx); s.height != nil && s.height(l.role) < required {
			finished <- outcome{err: control.Errorf(control.Unavailable, "the %s has started again, and has yet to get back to height %d", s.Config.Role, required).
				WithHint("repeat the command")}
			return
		}
		call(l.role, func(reply R, err error) {
			select {
			case finished <- outcome{reply, err}:
			default:
			}
		})
	})
	select {
	case o := <-finished:
		return o.reply, classify(o.err)
	case <-l.host.Done():
		return none, s.down(l.host.Err())
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// ask is await for a call that answers at once.
func ask[T, R any](ctx context.Context, s *supervisor[T], call func(role T) (R, error)) (R, error) {
	return await(ctx, s, func(role T, done func(R, error)) { done(call(role)) })
}

// handle serves a route by a callback of the role that answers at once.
func handle[T, Q, R any](server *control.Server, s *supervisor[T], route control.Route[Q, R], serve func(T, Q) (R, error)) {
	control.Handle(server, route, func(ctx context.Context, request Q) (R, error) {
		return ask(ctx, s, func(role T) (R, error) { return serve(role, request) })
	})
}

// handleLater serves a route by a callback of the role that answers through done.
func handleLater[T, Q, R any](server *control.Server, s *supervisor[T], route control.Route[Q, R], serve func(T, Q, func(R, error))) {
	control.Handle(server, route, func(ctx context.Context, request Q) (R, error) {
		return await(ctx, s, func(role T, done func(R, error)) { serve(role, request, done) })
	})
}

// classes sorts the roles' errors for the exit code. The first match counts.
var classes = []struct {
	cause error
	code  control.Code
	hint  string
}{
	{trust.ErrBudgetSpent, control.NeedsApprovals, ""},
	{trust.ErrRelay, control.NeedsApprovals, ""},
	{trust.ErrTooFewApprovals, control.NeedsApprovals, "`meshlock proposal list` shows who has approved"},
	{trust.ErrOldAgents, control.Refused, "upgrade the agents that `meshlock fleet` counts as old, and approve `meshlock policy set --end-old-agents`; until then, `revoke` shuts a machine out, and `reinstate` lets a revoked one back in"},
	{trust.ErrNameTaken, control.Refused, "choose another name, or first rename the machine that has it; a swap goes through a free name. `meshlock token create --replaces NAME` is for a machine that takes another's place"},
	{trust.ErrUnknownTag, control.Invalid, "`meshlock rules tags` lists the tags"},
	{signer.ErrKeepInstead, control.Refused, "repeat the removal here with the same cut-off and `--keep IDENTITY`, which makes a proposal"},
	{trust.ErrTagNotGranted, control.Refused, "`meshlock rules tags` says which signers may; if none may, let the machine join without the tag, and propose it with `meshlock tag`"},
	{trust.ErrNameHadTags, control.Refused, "then, on a signer: meshlock rename OTHER-NAME NAME --tag TAGS"},
	{trust.ErrTokenNeedsDepot, control.Refused, "make the token with --depot"},
	{trust.ErrIdentityUsed, control.Refused, "on the machine, run `meshlock leave`, and then join or apply again"},
	{agent.ErrUnconfirmed, control.Unavailable, "its traffic does not wait for that; repeat the command when the replicas can be reached"},
	{trust.ErrTokenExpired, control.Refused, newToken},
	{trust.ErrTokenUsedUp, control.Refused, newToken},
	{trust.ErrTokenWithdrawn, control.Refused, newToken},
	{trust.ErrTokenUnrecorded, control.Refused, newToken},
	{trust.ErrTokenName, control.Refused, "leave --name out"},
	{draft.ErrTimeIsUp, control.Refused, "let it join with a new token"},
	{trust.ErrTokenDepot, control.Refused, "leave --depot out, to join the token's depot"},
	{signer.ErrBehind, control.Unavailable, "`meshlock doctor` says what it waits for"},
	{replica.ErrUnconfirmed, control.Unavailable, "`meshlock doctor` says what it waits for"},
	{signer.ErrTooFewUpgraded, control.Unavailable, "upgrade more of them; a signer hears of the others within 10 s"},
	{proposal.ErrNeedsSwitch, control.Unavailable, "upgrade the servers, and approve `meshlock policy set --rules 4`"},
	{signer.ErrUnsealed, control.Unavailable, "repeat the command once that is sealed"},
	{signer.ErrUncharged, control.Unavailable, "repeat the request at another signer that has accepted the permit; `meshlock revoke` on a signer needs no quorum"},
	{signer.ErrUnshared, control.Unavailable, "repeat the command once the issuer runs this release, or has been removed"},
	{signer.ErrBusy, control.Unavailable, "try again shortly"},
	{signer.ErrStopped, control.Refused, "use another signer, or `meshlock proposal discard` if the removal is abandoned"},
	{signer.ErrOverruled, control.Refused, "revoke again if the machines must stay out"},
	{signer.ErrNothingLost, control.Refused, ""},
	{signer.ErrCancelled, control.Refused, ""},
	{signer.ErrOvertaken, control.Refused, ""},
	{signer.ErrIncomplete, control.Refused, ""},
	{signer.ErrNotRevoked, control.Refused, ""},
	{signer.ErrThiefsVouch, control.Refused, "if it is yours, let it join again with a token; give an earlier holder of the name by its identity"},
	{proposal.ErrOutdated, control.Refused, ""},
	{signer.ErrNoProposal, control.NotFound, "`meshlock proposal list` shows those that wait; one that was sealed is in `meshlock log`"},
	{proposal.ErrAmbiguous, control.Invalid, "`meshlock signer list` shows their keys"},
	{proposal.ErrUnknown, control.NotFound, "`meshlock signer list` and `meshlock replica list` show them"},
	{admit.ErrNoPermit, control.NotFound, "`meshlock permit list` shows them"},
	{admit.ErrLabelTaken, control.Refused, "for a new secret, first run `meshlock permit withdraw`"},
	{admit.ErrRequestSpent, control.Refused, "a new permit needs a new request key"},
	{admit.ErrNotPermitted, control.Forbidden, ""},
	{admit.ErrOnlyIssuerKnows, control.Unavailable, ""},
	{admit.ErrOtherTerms, control.Refused, "use a new idempotency key for each new token"},
	{ledger.ErrDamaged, control.Failed, "ask another node; to have this one fetch the log again, stop it, move its data folder aside and start it"},
	{ledger.ErrNotFound, control.NotFound, ""},
	{agent.ErrUnknownName, control.NotFound, "on a signer, `meshlock show NAME` says what became of it"},
	{agent.ErrNameUnanswered, control.Unavailable, "give its mesh address, which needs no replica"},
	{agent.ErrOwnAddress, control.Invalid, ""},
	{agent.ErrAstray, control.Unavailable, "two networks may use that address; have the peer call this machine, or give the peer --advertise with an address that leads to it from here"},
	{agent.ErrUnreachable, control.Unavailable, "its agent is down, or the way to it is blocked; `meshlock ping` tries each way"},
	{agent.ErrLocalName, control.Invalid, "pass --name, or give the host a name"},
	{agent.ErrJoined, control.Refused, "run `meshlock leave` first"},
	{agent.ErrNotEnrolled, control.Refused, "run `meshlock join`"},
	{agent.ErrDeparted, control.Refused, "`meshlock join` with a new token gives it a new identity"},
	{agent.ErrSuspended, control.Refused, "`meshlock resume` on a signer ends that"},
	{agent.ErrCloned, control.Refused, "`meshlock rotate` takes the identity back; `meshlock prepare-image` avoids clones"},
	{agent.ErrNotReady, control.Unavailable, "`meshlock status` says what it waits for"},
}

const newToken = "ask for a new one: `meshlock token create` on a signer"

func classify(err error) error {
	if _, classified := errors.AsType[*control.Error](err); classified || err == nil {
		return err
	}
	for _, class := range classes {
		if errors.Is(err, class.cause) {
			failure := &control.Error{Code: class.code, Message: err.Error(), Hint: class.hint}
			if errors.Is(err, proposal.ErrNeedsSwitch) || errors.Is(err, signer.ErrUncharged) { // it is a refusal, although a repeat will work later
				failure.Effect = control.EffectNone
			} else if errors.Is(err, signer.ErrBehind) {
				failure.Awaits = control.AwaitsBlocks
			}
			return failure
		}
	}
	away, turnedAway := errors.AsType[*agent.TurnedAwayError](err)
	if turnedAway && away.NotReady {
		return control.Errorf(control.Unavailable, "%v", err).WithHint("`meshlock status` on the peer says what it waits for")
	}
	if _, refused := errors.AsType[trust.Refusal](err); refused || turnedAway {
		return control.Errorf(control.Refused, "%v", err)
	}
	return err
}
