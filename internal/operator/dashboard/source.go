package dashboard

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

const (
	// Each poll costs every machine a signature. So the fleet is polled only
	// while a page is open: every pollEvery, and sooner for a new revocation.
	pollEvery = 20 * time.Second
	pollSoon  = 2 * time.Second
	// answerTime is how long machines have to answer the first poll before they show as silent.
	answerTime = 3 * time.Second

	logWindow      = 200
	logShown       = 15
	troubledShown  = 25
	matchesShown   = 200
	itemsInOneLine = 3
)

// source reads the local node.
type source struct {
	client *control.Client

	mu sync.Mutex
	// polled and polledBefore are the times of the last two polls. Reports count
	// from the earlier, so machines do not turn silent while they are answering.
	polled, polledBefore time.Time
	// opened is the time of the first poll after a while without a page.
	opened time.Time
	// target is the height that the last poll asked machines to confirm.
	target     uint64
	revocation *control.LogEntry
}

type overview struct {
	Err    error
	Status control.Status
	Fleet  control.Fleet
	// Asking is set while the first answers are on their way, or machines may have dropped the poll.
	Asking bool
	// Heard are the signers that the node hears, and Votes is their weight.
	Heard []string
	Votes int
	// Revocation is the newest in the log, and Spread counts who enforces it.
	Revocation *control.LogEntry
	Spread     control.Tally
	Proposals  []control.Review
	Log        []control.LogEntry
}

func (s *source) overview(ctx context.Context) *overview {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &overview{}
	o.Err = s.fill(ctx, o)
	return o
}

func (s *source) fill(ctx context.Context, o *overview) (err error) {
	if o.Status, err = s.client.Status(ctx); err != nil {
		return err
	}
	if o.Status.Authority == nil {
		return errors.New(o.Status.Problem)
	}
	if o.Log, err = control.LogRoute.Call(ctx, s.client, control.LogRequest{Limit: logWindow}); err != nil {
		return err
	}
	slices.SortStableFunc(o.Log, func(a, b control.LogEntry) int { return int(b.Height) - int(a.Height) })
	for i := range o.Log {
		if entry := &o.Log[i]; len(entry.Items) > itemsInOneLine {
			entry.Items = append(entry.Items[:itemsInOneLine], "…")
		}
	}
	if i := slices.IndexFunc(o.Log, func(e control.LogEntry) bool { return e.Kind == trust.KindRevoke.String() }); i >= 0 {
		s.revocation = &o.Log[i]
	}
	o.Revocation, o.Log = s.revocation, o.Log[:min(len(o.Log), logShown)]
	if replica := o.Status.Replica; replica != nil {
		o.Heard, o.Votes = replica.Signers, replica.Votes
	} else if signer := o.Status.Signer; signer != nil {
		o.Heard, o.Votes = signer.Signers, signer.Votes
		if o.Proposals, err = control.ProposalsRoute.Call(ctx, s.client, control.None{}); err != nil {
			return err
		}
	}
	return s.fillFleet(ctx, o)
}

func (s *source) fillFleet(ctx context.Context, o *overview) (err error) {
	if age := time.Since(s.polled); age > pollEvery || age > pollSoon && o.Revocation != nil && o.Revocation.Height > s.target {
		asked, err := control.PollRoute.Call(ctx, s.client, o.Status.Height)
		switch {
		case control.IsFleetBusy(err) && age <= 2*pollEvery: // the last answers stand until the next refresh
		case err != nil:
			return err
		case age > 2*pollEvery:
			s.polledBefore, s.polled, s.opened, s.target = asked, asked, asked, o.Status.Height
		default:
			s.polledBefore, s.polled, s.target = s.polled, asked, o.Status.Height
		}
	}
	query := control.FleetQuery{Since: s.polledBefore, Height: s.target, Limit: troubledShown}
	if o.Fleet, err = control.FleetRoute.Call(ctx, s.client, query); err != nil {
		return err
	}
	if o.Asking = o.Fleet.Busy || o.Fleet.Silent > 0 && time.Since(s.opened) < answerTime; o.Revocation == nil {
		return nil
	}
	spread, err := control.FleetRoute.Call(ctx, s.client, control.FleetQuery{Height: o.Revocation.Height})
	o.Spread = spread.Tally
	return err
}

type search struct {
	Err error
	// Machine is the one that the text names exactly, with its chain of trust.
	Machine *control.Machine
	Matches []control.Machine
	More    int
}

// search tries the text as one machine, then as a depot, a signer, and part of a name.
func (s *source) search(ctx context.Context, text string) *search {
	found, err := control.ResolveRoute.Call(ctx, s.client, []string{text})
	if err != nil {
		return &search{Err: err}
	}
	if found[0].Machine != nil {
		return &search{Machine: found[0].Machine}
	}
	for _, query := range []control.Query{{Depot: text}, {Signer: text}, {Name: "*" + text + "*"}} {
		matches, err := control.MachinesRoute.Call(ctx, s.client, query)
		if err != nil && !control.Is(err, control.NotFound) && !control.Is(err, control.Invalid) {
			return &search{Err: err}
		}
		if shown := min(len(matches), matchesShown); shown > 0 {
			return &search{Matches: matches[:shown], More: len(matches) - shown}
		}
	}
	return &search{}
}
