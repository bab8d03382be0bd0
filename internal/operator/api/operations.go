package api

import (
	"cmp"
	_ "embed"
	"math"
	"net/http"
	"strings"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
	"meshlock/internal/operator/service"
)

// Specification is the API's OpenAPI document.
//
//go:embed openapi.yaml
var Specification []byte

// An operation is one method and path.
type operation struct {
	pattern string
	// scopes are those of which a permit needs one. If there are none, any permit will do.
	scopes     []string
	parameters []string
	serve      func(*call) error
}

var (
	reads    = []string{control.ScopeRead}
	revokes  = []string{control.ScopeRevoke}
	suspends = []string{control.ScopeSuspend}

	operations = []operation{
		{"GET /v1/openapi.yaml", nil, nil, (*call).specification},
		{"GET /v1/permit", nil, nil, (*call).showPermit},
		{"POST /v1/tokens", []string{control.ScopeTokens}, []string{"timeout"}, (*call).issueToken},
		{"GET /v1/tokens", []string{control.ScopeRead, control.ScopeTokens}, []string{"owner", "all", "after", "limit", "local", "timeout"}, (*call).listTokens},
		{"DELETE /v1/tokens/{id}", []string{control.ScopeWithdraw, control.ScopeTokens}, []string{"timeout"}, (*call).withdrawToken},
		{"GET /v1/fleet", reads, []string{"depot", "all", "cached", "local", "timeout"}, (*call).showFleet},
		{"GET /v1/machines", reads, []string{"name", "depot", "owner", "tag", "state", "idle_seconds", "after", "limit", "local", "timeout"}, (*call).listMachines},
		{"GET /v1/machines/{machine}", reads, []string{"local", "timeout"}, (*call).showMachine},
		{"POST /v1/revocations", revokes, []string{"timeout"}, acting(control.Revoke)},
		{"GET /v1/revocations/{machine}", []string{control.ScopeRevoke, control.ScopeRead}, []string{"allow_unreached", "timeout"}, following(control.Revoke)},
		{"POST /v1/suspensions", suspends, []string{"timeout"}, acting(control.Suspend)},
		{"GET /v1/suspensions/{machine}", []string{control.ScopeSuspend, control.ScopeRead}, []string{"allow_unreached", "timeout"}, following(control.Suspend)},
		{"POST /v1/resumptions", suspends, []string{"timeout"}, acting(control.Resume)},
		{"POST /v1/reinstatements", suspends, []string{"timeout"}, acting(control.Reinstate)},
		{"GET /v1/rules", reads, []string{"local", "timeout"}, (*call).showRules},
		{"GET /v1/proposals", reads, []string{"timeout"}, (*call).listProposals},
		{"GET /v1/events", reads, []string{"after", "follow", "kind", "depot", "machine", "local", "timeout"}, (*call).streamEvents},
	}
)

const (
	defaultPage, maxPage = 1000, 100_000
	maxTokenPage         = 10_000
	maxIdempotencyKey    = 200
)

func (c *call) specification() error {
	c.w.Header().Set("Content-Type", "application/yaml")
	_, _ = c.w.Write(Specification) // it fails only if the caller has gone
	return nil
}

func (c *call) showPermit() error { return c.answer(http.StatusOK, c.permit, nil) }

// machinePage is part of a listing, in the order of identities.
type machinePage struct {
	service.Listing
	// Next is the parameter `after` of the next page, if there is one.
	Next trust.PublicKey `json:"next,omitzero"`
}

func (c *call) listMachines() error {
	var after trust.PublicKey
	limit, err := c.number("limit", defaultPage, maxPage)
	idle, badIdle := c.number("idle_seconds", 0, math.MaxInt32)
	if err := cmp.Or(err, badIdle, c.text("after", &after)); err != nil {
		return err
	}
	if err := c.requireCurrent(); err != nil {
		return err
	}
	query, err := c.service.OwnedBy(c.r.Context(), c.query.Get("owner"), control.Query{Idle: time.Duration(idle) * time.Second, Name: c.query.Get("name"), Depot: c.query.Get("depot"), State: c.query.Get("state"),
		Tags: strings.FieldsFunc(c.query.Get("tag"), func(r rune) bool { return r == ',' }), Page: control.Page{After: after, Limit: limit + 1, Depots: c.service.Depots}})
	if err != nil {
		return c.answer(http.StatusOK, nil, err)
	}
	list, err := c.service.List(c.r.Context(), query)
	page := machinePage{Listing: list}
	if len(list.Machines) > limit {
		page.Machines, page.Next = list.Machines[:limit], list.Machines[limit-1].Identity
	}
	return c.answer(http.StatusOK, page, err)
}

func (c *call) showMachine() error {
	if err := c.requireCurrent(); err != nil {
		return err
	}
	shown, err := c.service.Show(c.r.Context(), c.r.PathValue("machine"))
	return c.answer(http.StatusOK, shown, err)
}

func (c *call) showRules() error {
	if len(c.permit.Depots) > 0 {
		return control.Errorf(control.Forbidden, "a permit that is limited to depots cannot read the access rules")
	} else if err := c.requireCurrent(); err != nil {
		return err
	}
	current, err := c.service.Rules(c.r.Context())
	return c.answer(http.StatusOK, current, err)
}

func (c *call) showFleet() error {
	if len(c.permit.Depots) > 0 {
		return control.Errorf(control.Forbidden, "a permit that is limited to depots cannot poll the fleet")
	}
	all, badAll := c.flag("all")
	cached, badCached := c.flag("cached")
	if err := cmp.Or(badAll, badCached); err != nil {
		return err
	} else if err := c.requireCurrent(); err != nil {
		return err
	}
	query := control.FleetQuery{Depot: selection.Composed(c.query.Get("depot")), All: all, Limit: math.MaxInt32}
	fleet, err := c.service.Fleet(c.r.Context(), query, cached)
	return c.answer(http.StatusOK, fleet, err)
}

// A proposal is what a permit may know of one. It lacks the proposal's file, which holds signers' approvals.
type proposal struct {
	ID       string        `json:"id"`
	Summary  string        `json:"summary,omitempty"`
	Does     []string      `json:"does,omitempty"`
	Approved []string      `json:"approved_by,omitempty"`
	Missing  int           `json:"approvals_missing"`
	Note     *control.Note `json:"note,omitempty"`
	Problem  string        `json:"problem,omitempty"`
}

func proposalsOf(reviews []control.Review) []proposal {
	proposals := make([]proposal, len(reviews))
	for i, r := range reviews {
		proposals[i] = proposal{r.ID, r.Summary, r.Does, r.Approved, r.Missing, r.Note, r.Problem}
	}
	return proposals
}

func (c *call) listProposals() error {
	if len(c.permit.Depots) > 0 {
		return control.Errorf(control.Forbidden, "a permit that is limited to depots cannot list proposals").
			WithHint("GET /v1/revocations/MACHINE gives those for one of its machines")
	}
	reviews, err := c.service.Proposals(c.r.Context())
	return c.answer(http.StatusOK, map[string][]proposal{"proposals": proposalsOf(reviews)}, err)
}

// revocation is the answer to a request to act on machines. Its Proposals hide those of the command's result.
type revocation struct {
	State service.Stage `json:"state"`
	control.Revocation
	Proposals []proposal `json:"proposals,omitempty"`
}

func acting(act control.Act) func(*call) error {
	return func(c *call) error { return c.act(act) }
}

func following(act control.Act) func(*call) error {
	return func(c *call) error { return c.showProgress(act) }
}

func (c *call) act(act control.Act) error {
	var body struct {
		Machines []string `json:"machines"`
		Reason   string   `json:"reason"`
		Actor    string   `json:"actor"`
	}
	if err := c.readBody(&body); err != nil {
		return err
	}
	if len(body.Machines) == 0 || len(body.Machines) > trust.MaxItems {
		return invalid("give between 1 and %d machines", trust.MaxItems)
	}
	motive := control.Motive{Reason: body.Reason, Actor: body.Actor, Permit: c.permit.Key}
	result, err := c.service.Carry(c.r.Context(), service.Order{Act: act, Machines: selection.Of(body.Machines...), Motive: motive})
	var pending []control.Review
	for _, outcome := range result.Proposals {
		if !outcome.Done {
			pending = append(pending, outcome.Review)
		}
	}
	c.record("a permit asked for a "+act.Noun(), err, "machines", body.Machines[:min(len(body.Machines), service.MaxShown)], "count", len(body.Machines),
		"reason", body.Reason, "actor", body.Actor, "proposals", len(pending))
	if len(pending) > 0 {
		return c.answer(http.StatusAccepted, revocation{service.StageProposed, result, proposalsOf(pending)}, err)
	}
	return c.answer(http.StatusOK, revocation{State: service.Stage(act.Done()), Revocation: result}, err)
}

func (c *call) showProgress(act control.Act) (err error) {
	if query := c.r.URL.Query(); query.Has("allow_unreached") {
		if c.service.AllowUnreached, err = service.ParsePercentage(query.Get("allow_unreached")); err != nil {
			return invalid("allow_unreached: %v", err)
		}
	}
	found, err := c.service.Progress(c.r.Context(), act, c.r.PathValue("machine"))
	return c.answer(http.StatusOK, struct {
		service.Progress
		Proposals []proposal `json:"proposals,omitempty"`
	}{found, proposalsOf(found.Proposals)}, err)
}
