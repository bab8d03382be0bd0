package api

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
)

// A command with --permit runs its workflow at the operator's desk, and sends each control call here. The desk is not trusted.
// So only the routes below are passed on, each change carries the permit for the signer to judge, and no proposal's file leaves.

const (
	commandsPattern = "POST /v1" + control.RemotePrefix + "/{route...}"
	// maxCommandBytes fits the look-up of a large spreadsheet.
	maxCommandBytes = 8 << 20
)

// A command serves one control route. Changes says whether it may act, and so must be answered even if the permit has just ended.
type command struct {
	path    string
	changes bool
	serve   func(context.Context, *call) ([]byte, error)
}

var commands = []command{
	reading(control.StatusRoute), reading(control.ConfirmRoute), reading(control.SavedRoute), reading(control.SharedRoute),
	reading(control.MachinesRoute), reading(control.UnsureRoute), reading(control.LostAdmissionsRoute), reading(control.ResolveRoute), reading(control.LookUpRoute),
	reading(control.LogRoute), reading(control.EventsRoute), reading(control.GenesisRoute), reading(control.BlocksRoute), reading(control.StampsRoute), reading(control.GapRoute),
	reading(control.PollRoute), reading(control.HeldRoute), reading(control.FleetRoute), reading(control.TrialRoute), reading(control.SightingRoute), reading(control.IdleRoute),
	reading(control.RulesRoute), reading(control.VerdictRoute), reading(control.CheckTagsRoute),
	reading(control.TokenListRoute), reading(control.TokenFindRoute), reading(control.TokenSelectRoute), reading(control.TokenJudgeRoute), reading(control.ReadmittingRoute),
	reading(control.PermitListRoute),
	reviewing(control.ProposalsRoute), reviewing(control.ProposedRoute),

	passing(control.RevokeRoute, true, func(ctx context.Context, c *call, machines []trust.Target) (control.Receipt, error) {
		return c.actAlone(ctx, control.RevokeForRoute, control.Motivated{Machines: machines})
	}),
	signing(control.RevokeForRoute), signing(control.KeepOutRoute),
	passing(control.ProposeRoute, true, propose),
}

func passing[Q, R any](route control.Route[Q, R], changes bool, serve func(context.Context, *call, Q) (R, error)) command {
	return command{route.Path, changes, func(ctx context.Context, c *call) ([]byte, error) {
		var request Q
		decoder := json.NewDecoder(http.MaxBytesReader(c.w, c.r.Body, maxCommandBytes))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&request); err != nil {
			return nil, control.Errorf(control.Invalid, "the signer cannot read the request: %v", err).WithHint("use the signer's release of meshlock")
		}
		reply, err := serve(ctx, c, request)
		if err != nil {
			return nil, err
		}
		return control.EncodeReply(reply)
	}}
}

func reading[Q, R any](route control.Route[Q, R]) command {
	return passing(route, false, func(ctx context.Context, c *call, request Q) (R, error) {
		return route.Call(ctx, c.service.Node, request)
	})
}

func reviewing[Q any](route control.Route[Q, []control.Review]) command {
	return passing(route, false, func(ctx context.Context, c *call, request Q) ([]control.Review, error) {
		reviews, err := route.Call(ctx, c.service.Node, request)
		for i := range reviews {
			reviews[i].Proposal = ""
		}
		return reviews, err
	})
}

func signing(route control.Route[control.Motivated, control.Receipt]) command {
	return passing(route, true, func(ctx context.Context, c *call, request control.Motivated) (control.Receipt, error) {
		return c.actAlone(ctx, route, request)
	})
}

func (c *call) actAlone(ctx context.Context, route control.Route[control.Motivated, control.Receipt], request control.Motivated) (control.Receipt, error) {
	if !request.Act.Valid() {
		return control.Receipt{}, invalid("there is no such act")
	}
	request.Permit = c.permit.Key
	receipt, err := route.Call(ctx, c.service.Node, request)
	c.record("a permit asked for a "+request.Act.Noun(), err, "count", len(request.Machines), "reason", request.Reason, "actor", request.Actor)
	return receipt, err
}

// propose writes its own draft, so that nothing but one act on some machines reaches the signer. It submits a complete proposal, which the desk cannot.
func propose(ctx context.Context, c *call, asked control.Draft) (control.Review, error) {
	for act, machines := range [][]trust.Target{control.Revoke: asked.Revoke, control.Suspend: asked.Suspend, control.Resume: asked.Resume} {
		if len(machines) == 0 {
			continue
		}
		act, motive := control.Act(act), asked.Motive
		motive.Permit = c.permit.Key
		review, err := control.ProposeRoute.Call(ctx, c.service.Node, act.Draft(machines, motive))
		c.record("a permit proposed a "+act.Noun(), err, "count", len(machines), "reason", motive.Reason, "actor", motive.Actor)
		if err != nil {
			return control.Review{}, err
		}
		outcome, err := c.service.Settle(ctx, review)
		outcome.Proposal = ""
		return outcome.Review, err
	}
	return control.Review{}, control.Errorf(control.Forbidden, "a command with a permit can only propose to revoke, suspend or resume")
}

func (c *call) command() error {
	if len(c.permit.Depots) > 0 {
		return control.Errorf(control.Forbidden, "a permit that is limited to depots runs no commands, since those read the whole log")
	}
	for _, known := range commands {
		if known.path != "/"+c.r.PathValue("route") {
			continue
		}
		ctx, cancel := context.WithTimeout(c.r.Context(), maxTimeout*time.Second)
		defer cancel()
		c.service = service.Service{Node: c.server.signer.For(c.r), Timeout: c.service.Timeout}
		reply, err := known.serve(ctx, c)
		if !known.changes {
			if _, ended := c.server.checkPermit(ctx, c.permit.Key); ended != nil {
				return ended
			}
		}
		if err == nil {
			allowWrite(c.w)
			c.w.Header().Set("Content-Type", "application/octet-stream")
			_, _ = c.w.Write(reply) // it fails only if the caller has gone
		}
		return err
	}
	return control.Errorf(control.Forbidden, "that cannot be done with a permit").WithHint("run the command on a signer")
}
