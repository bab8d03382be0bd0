package daemon

import (
	"context"
	"errors"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/host"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/permit"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer"
)

const (
	maxPermitLinks = 256
	issuePatience  = 5 * time.Second
)

// permitDesk serves the holders of permits. It has a host of its own, so a
// flood on its port never delays a vote.
type permitDesk struct {
	signer *supervisor[signerRole]
	book   *permit.Book
}

// openPermitDesk listens if the signer's settings say where.
func openPermitDesk(s *supervisor[signerRole], key trust.PrivateKey) (_ *permitDesk, stop func(), err error) {
	d := &permitDesk{signer: s}
	if d.book, err = permit.OpenBook(s.Dir.Permits()); err != nil || s.Config.Listen == "" {
		return d, func() {}, err
	}
	h, err := host.New(host.Config{Key: key, Listen: s.Config.Listen, Log: s.Log, Limits: host.Limits{Links: maxPermitLinks, Intake: 16 << 20}})
	if err != nil {
		return nil, nil, err
	}
	h.Post(func() { h.Accept(d) })
	return d, h.Stop, nil
}

func (d *permitDesk) routes(server *control.Server) {
	control.Handle(server, control.PermitListRoute, func(context.Context, control.None) (control.Permits, error) {
		return control.Permits{Listen: d.signer.Config.Listen, Permits: d.book.List()}, nil
	})
	control.Handle(server, control.PermitAddRoute, func(_ context.Context, terms permit.Terms) (control.None, error) {
		return control.None{}, classify(d.book.Add(terms))
	})
	control.Handle(server, control.PermitWithdrawRoute, func(_ context.Context, label string) (control.None, error) {
		return control.None{}, classify(d.book.Withdraw(label))
	})
}

func (*permitDesk) Opened(node.Link)        {}
func (*permitDesk) Closed(node.Link, error) {}

// Received answers one request on each link.
func (d *permitDesk) Received(link node.Link, message wire.Message) {
	defer link.Close()
	wanted, ok := message.(*wire.TokenWanted)
	if !ok {
		return
	}
	token, err := d.issue(link.Peer(), *wanted)
	answer := wire.TokenIssued{Token: token.Secret}
	if err != nil {
		answer.Reason, answer.Retry = err.Error()[:min(len(err.Error()), wire.MaxReason)], control.Is(err, control.Unavailable)
	} else {
		d.signer.Log.Info("issued a token to a permit", "permit", token.Label, "from", link.Remote(), "id", token.ID, "uses", token.Uses)
	}
	node.Send(link, &answer)
}

func (d *permitDesk) issue(holder trust.PublicKey, wanted wire.TokenWanted) (control.Token, error) {
	if !d.book.Knows(holder) {
		return control.Token{}, permit.ErrUnknown
	}
	ctx, cancel := context.WithTimeout(context.Background(), issuePatience)
	defer cancel()
	token, err := ask(ctx, d.signer, func(k signerRole) (control.Token, error) {
		if own := k.role.Status(); !own.Ready {
			return control.Token{}, signer.ErrBehind // before the permit's allowance is spent
		}
		allowed, err := d.book.Spend(holder, wanted, time.Now())
		if err != nil {
			return control.Token{}, err
		}
		tokens, err := issueTokens(k, []control.TokenRequest{control.TokenRequest(allowed)})
		if err != nil {
			return control.Token{}, err
		}
		return tokens[0], nil
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = classify(signer.ErrBusy)
	}
	return token, err
}
