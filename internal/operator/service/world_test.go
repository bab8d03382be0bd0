package service

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/operator/audit"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/protocol/ledger"
)

// A world is a test network, a server that follows it, and that server's export.
type world struct {
	*trusttest.Network
	t        *testing.T
	ledger   *ledger.Ledger
	service  Service
	exported [][]byte
	noQuorum bool
}

func newWorld(t *testing.T, seed uint64, edits ...func(*trust.Authority)) *world {
	w := &world{Network: trusttest.New(seed, 5, edits...), t: t}
	w.ledger = trusttest.Must(ledger.Open(kvtest.NewMemory(), w.Genesis, new(trust.Verifier)))
	server := control.NewServer(string(home.Replica), slog.New(slog.DiscardHandler))
	serve(w, server, control.ResolveRoute, query.View.Resolve)
	serve(w, server, control.LookUpRoute, query.View.LookUp)
	serve(w, server, control.MachinesRoute, query.View.Machines)
	serve(w, server, control.UnsureRoute, query.View.Unsure)
	serve(w, server, control.LostAdmissionsRoute, query.View.LostAdmissions)
	control.Handle(server, control.EventsRoute, func(_ context.Context, q control.EventQuery) (control.Events, error) {
		return w.view().Events(q, func(read func(*ledger.Ledger) error) error { return read(w.ledger) })
	})
	control.Handle(server, control.StatusRoute, func(context.Context, control.None) (control.Status, error) {
		return control.Status{Ready: true, Height: w.State.Height(), Authority: query.Authority(&w.State.Sight)}, nil
	})
	control.Handle(server, control.ConfirmRoute, func(context.Context, time.Duration) (control.Confirmation, error) {
		if w.noQuorum {
			return control.Confirmation{}, control.Errorf(control.Unavailable, "no quorum")
		}
		return control.Confirmation{Height: w.State.Height()}, nil
	})
	w.service = Service{Node: server.Local(), Timeout: time.Minute}
	return w
}

func (w *world) view() query.View {
	return query.NewView(w.ledger, blocklist.New(&w.ledger.State().Sight))
}

// commit is Commit for a block that the server gets.
func (w *world) commit(u trust.Update) {
	applied := w.Commit(u)
	if err := w.ledger.Append(w.State, []trust.Applied{applied}); err != nil {
		w.t.Fatal(err)
	}
	w.exported = append(w.exported, codec.Encode(&applied.SealedBlock))
}

// recover takes the server across the blocks that it lacks.
func (w *world) recover() {
	order := w.Recover()
	if w.ledger.State().Height() < w.State.Height() {
		if err := w.ledger.Cross(w.State, &order); err != nil {
			w.t.Fatal(err)
		}
		w.exported = append(w.exported, audit.GapRecords(&order, w.State)...)
	}
	w.commit(order)
}

func (w *world) named(name string) *trusttest.Machine {
	m := w.NewMachine("leeds")
	m.Application = trust.NewApplication(w.ID, m.Identity, name, "leeds", m.Application.NodeKey, m.Application.Address)
	return m
}

func (w *world) export() *bytes.Buffer {
	var file bytes.Buffer
	out := audit.NewWriter(&file, codec.Encode(&w.Genesis))
	for _, record := range w.exported {
		out.Add(record)
	}
	return trusttest.Must(&file, out.Close())
}

func serve[Q, R any](w *world, server *control.Server, route control.Route[Q, R], pose func(query.View, Q) (query.Answer[R], error)) {
	control.Handle(server, route, func(_ context.Context, q Q) (R, error) { return trusttest.Must(pose(w.view(), q))() })
}
