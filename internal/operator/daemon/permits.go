package daemon

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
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
	// confirmPatience is shorter, because the signer can say why it gave up.
	confirmPatience = 3 * time.Second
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
	h, err := host.New(host.Config{Key: key, Listen: permitListener(s.Config.Listen, net.LookupIP), Log: s.Log, Limits: host.Limits{Links: maxPermitLinks, Intake: 16 << 20}})
	if err != nil {
		return nil, nil, err
	}
	h.Post(func() { h.Accept(d) })
	return d, h.Stop, nil
}

// permitListener listens on every interface for a name that only this host takes for loopback, as Debian's /etc/hosts does the host's own.
func permitListener(address string, lookUp func(string) ([]net.IP, error)) string {
	name, port, err := net.SplitHostPort(address)
	if err != nil || name == "" || net.ParseIP(name) != nil || strings.Contains(strings.ToLower(name), "localhost") {
		return address
	}
	if ips, _ := lookUp(name); slices.ContainsFunc(ips, net.IP.IsLoopback) {
		return ":" + port
	}
	return address
}

func (d *permitDesk) routes(server *control.Server) {
	control.Handle(server, control.PermitListRoute, func(ctx context.Context, _ control.None) (control.Permits, error) {
		err := d.forgetLogged(ctx)
		return control.Permits{Listen: d.signer.Config.Listen, Permits: d.book.List()}, err
	})
	control.Handle(server, control.PermitAddRoute, d.add)
	control.Handle(server, control.PermitEndRoute, func(_ context.Context, label string) (control.None, error) {
		_, err := d.book.Withdraw(label)
		return control.None{}, classify(err)
	})
	control.Handle(server, control.PermitWithdrawRoute, func(ctx context.Context, label string) (control.None, error) {
		return control.None{}, classify(d.withdraw(ctx, label))
	})
}

func (d *permitDesk) add(ctx context.Context, wanted control.NewPermit) (permit.Terms, error) {
	if wanted.Lifetime < time.Second { // 0.7.0 sends none
		return permit.Terms{}, control.Errorf(control.Invalid, "the request gives the permit no lifetime of a second or more").
			WithHint("run `permit create` with the same version of meshlock as the signer")
	}
	terms, err := await(ctx, d.signer, func(k signerRole, done func(permit.Terms, error)) {
		whenClocksAreKnown(k, done, func() {
			terms := wanted.Terms
			now, tooFast := k.role.IssuingTime(wanted.Lifetime)
			terms.Height, terms.Expires = k.role.Ledger().State().Height(), now.Add(wanted.Lifetime).UTC().Truncate(time.Second)
			done(terms, cmp.Or(k.role.MayIssue(), tooFast))
		})
	})
	if err != nil {
		return terms, err
	}
	return terms, classify(d.book.Add(terms))
}

func (d *permitDesk) withdraw(ctx context.Context, label string) error {
	key, err := d.book.Withdraw(label)
	if err != nil {
		return err
	}
	_, err = await(ctx, d.signer, func(k signerRole, done func(control.Receipt, error)) { k.role.WithdrawPermit(key, receipting(k, done)) })
	if err != nil {
		return err
	}
	return d.book.Forget(key)
}

// forgetLogged drops the permits that an old disk brought back or a recovery ended, and
// those whose withdrawal was sealed after its command gave up.
func (d *permitDesk) forgetLogged(ctx context.Context) error {
	held := d.book.List()
	logged, err := ask(ctx, d.signer, func(k signerRole) (keys []trust.PublicKey, _ error) {
		for _, t := range held {
			if k.role.Ledger().Directory().Token(t.Key).Withdrawn || k.role.EndedByRecovery(t.Height) {
				keys = append(keys, t.Key)
			}
		}
		return keys, nil
	})
	if err != nil {
		return err
	}
	return d.book.Forget(logged...)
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
	token, err := d.spend(ctx, holder, wanted)
	if errors.Is(err, context.DeadlineExceeded) {
		err = classify(signer.ErrBusy)
	}
	return token, err
}

// spend writes the book between two callbacks, so that the signer does not wait for that.
func (d *permitDesk) spend(ctx context.Context, holder trust.PublicKey, wanted wire.TokenWanted) (control.Token, error) {
	held := d.book.List()
	forDepot := wanted.Depot != "" || slices.ContainsFunc(held, func(t permit.Terms) bool { return t.Key == holder && t.Depot != "" })
	ended, err := await(ctx, d.signer, func(k signerRole, done func(bool, error)) {
		k.role.PermitWithdrawn(holder, forDepot, confirmPatience, func(withdrawn bool, err error) {
			done(withdrawn || slices.ContainsFunc(held, func(t permit.Terms) bool { return t.Key == holder && k.role.EndedByRecovery(t.Height) }), cmp.Or(err, k.role.MayIssue()))
		})
	})
	if ended {
		err = classify(permit.ErrUnknown)
	}
	if err != nil {
		return control.Token{}, err
	}
	now, err := await(ctx, d.signer, func(k signerRole, done func(permit.Now, error)) {
		k.role.AwaitTime(confirmPatience, func(err error) {
			judging, unsure := k.role.JudgingTime()
			issuing, tooFast := k.role.IssuingTime(signer.MaxLifetime) // the token's own lifetime is checked when it is issued
			done(permit.Now{Judging: judging, Issuing: issuing}, cmp.Or(err, unsure, tooFast))
		})
	})
	if err != nil {
		return control.Token{}, err
	}
	allowed, err := d.book.Spend(holder, wanted, now)
	if err != nil {
		return control.Token{}, classify(err)
	}
	if wanted.Seconds == 0 {
		allowed.Lifetime = min(allowed.Lifetime, signer.MaxLifetime) // older programs made permits for longer
	}
	var refused atomic.Bool
	tokens, err := await(ctx, d.signer, func(k signerRole, done func([]control.Token, error)) {
		tokens, err := issueTokens(k, []control.TokenRequest{control.TokenRequest(allowed)})
		refused.Store(err != nil)
		stored(k, done)(tokens, err)
	})
	if refused.Load() {
		err = errors.Join(err, d.book.Refund(holder, allowed, now.Issuing))
	}
	if err != nil {
		return control.Token{}, err
	}
	return tokens[0], nil
}
