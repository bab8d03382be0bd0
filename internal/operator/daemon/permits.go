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

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/host"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/service"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer"
	"meshlock/internal/role/signer/admit"
)

const (
	maxPermitLinks = 256
	// issuePatience is longer than the signer's own wait for a quorum, because the signer can say why it gave up.
	issuePatience = 10 * time.Second
)

// permitDesk serves the holders of permits. It has a host of its own, so a
// flood on its port never delays a vote.
type permitDesk struct {
	signer *supervisor[signerRole]
	// api is where their holders reach the HTTP API, or nil.
	api *control.API
	// server is set once it has the signer's routes.
	server atomic.Pointer[control.Server]
}

// openPermitDesk listens if the signer's settings say where.
func openPermitDesk(s *supervisor[signerRole], key trust.PrivateKey) (_ *permitDesk, stop func(), err error) {
	d := &permitDesk{signer: s}
	if s.Config.Listen == "" {
		return d, func() {}, nil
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
	handle(server, d.signer, control.PermitListRoute, func(k signerRole, _ control.None) (control.Permits, error) {
		list := control.Permits{Listen: d.signer.Config.Listen, API: d.api, Permits: []control.Permit{}}
		for _, p := range k.role.Book().Permits() {
			list.Permits = append(list.Permits, describePermit(k, p))
		}
		return list, nil
	})
	control.Handle(server, control.PermitCreateRoute, d.create)
	handle(server, d.signer, control.PermitsWithdrawnRoute, func(k signerRole, _ control.None) (list []control.Permit, _ error) {
		for _, p := range k.role.Book().WithdrawnPermits() {
			list = append(list, describePermit(k, p))
		}
		return list, nil
	})
	control.Handle(server, control.FetchRoute, d.fetch)
	handle(server, d.signer, control.PermitCheckRoute, func(k signerRole, key trust.PublicKey) (control.Permit, error) {
		p, err := k.role.Book().Permit(key)
		return describePermit(k, p), err
	})
	handleLater(server, d.signer, control.AuthenticateRoute, func(k signerRole, key trust.PublicKey, done func(control.Permit, error)) {
		k.role.Book().Authenticate(key, func(p admit.PermitInfo, err error) { done(describePermit(k, p), err) })
	})
	handleLater(server, d.signer, control.PermitAcceptRoute, func(k signerRole, key trust.PublicKey, done func(control.Receipt, error)) {
		k.role.AcceptPermit(key, receipting(k, done))
	})
	d.server.Store(server)
}

func describePermit(k signerRole, p admit.PermitInfo) control.Permit {
	described := control.Permit{
		Key: p.Key, Issuer: query.SignerName(authorityOf(k), p.Issuer), Own: k.role.Book().IsOwn(p.Issuer), Label: p.Label, Depots: p.Depots, Tags: p.Tags,
		Scopes: control.ScopeNames(cmp.Or(p.Scopes, trust.ScopeTokens)), RevocationsPerDay: p.RevocationsPerDay,
		PerDay: p.PerDay, TokenLifetime: p.TokenLifetime, Expires: p.Expires, Height: p.Height, Day: p.Day, Spent: p.Spent, Withdrawn: p.Withdrawn,
	}
	described.AcceptedBy, described.ActsHere = rules.SignerNames(authorityOf(k), p.Acceptors), p.Accepted
	if len(p.Depots) > 0 {
		described.Depot = p.Depots[0]
	}
	return described
}

func specOf(wanted control.NewPermit) (admit.PermitSpec, error) {
	if wanted.Lifetime < time.Second {
		return admit.PermitSpec{}, control.Errorf(control.Invalid, "a permit must last a second or more")
	}
	scopes, err := control.ParseScopes(wanted.Scopes)
	if len(wanted.Depots) == 0 && wanted.Depot != "" {
		wanted.Depots = []string{wanted.Depot}
	}
	return admit.PermitSpec{
		Key: wanted.Key, Label: wanted.Label, Scopes: scopes, Depots: wanted.Depots, Tags: wanted.Tags,
		PerDay: wanted.PerDay, RevocationsPerDay: wanted.RevocationsPerDay, TokenLifetime: wanted.TokenLifetime,
	}, err
}

func (d *permitDesk) create(ctx context.Context, wanted control.NewPermit) (control.CreatedPermit, error) {
	spec, err := specOf(wanted)
	if err != nil {
		return control.CreatedPermit{}, err
	}
	return await(ctx, d.signer, func(k signerRole, done func(control.CreatedPermit, error)) {
		k.role.CreatePermit(admit.PermitRequest{PermitSpec: spec, Lifetime: wanted.Lifetime, RequestKey: wanted.RequestKey}, func(p admit.Created, receipt ledger.Receipt, err error) {
			if err != nil {
				done(control.CreatedPermit{}, err)
				return
			}
			onceSaved(k, control.CreatedPermit{Permit: describePermit(k, p.PermitInfo), Seed: p.Secret.Seed(), Repeated: p.Repeated}, receipt, nil, done)
		})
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
	ctx, cancel := context.WithTimeout(context.Background(), issuePatience)
	defer cancel()
	token, err := d.fetch(ctx, control.TokenFetch{Permit: holder, Depot: wanted.Depot, Uses: wanted.Uses, Seconds: wanted.Seconds, Owner: wanted.Owner, MemberFor: wanted.MemberFor, Ephemeral: wanted.Idle})
	if errors.Is(err, context.DeadlineExceeded) {
		err = classify(signer.ErrBusy)
	}
	return token, err
}

// fetch serves both the permit port and the API.
func (d *permitDesk) fetch(ctx context.Context, asked control.TokenFetch) (control.Token, error) {
	held, unknown := await(ctx, d.signer, func(k signerRole, done func(admit.PermitInfo, error)) { done(k.role.Book().Permit(asked.Permit)) })
	if err := d.checkTags(ctx, held.Tags); err != nil {
		return control.Token{}, err
	}
	wanted := wire.TokenWanted{Depot: asked.Depot, Uses: asked.Uses, Seconds: asked.Seconds, Owner: asked.Owner, MemberFor: asked.MemberFor, Idle: asked.Ephemeral}
	fetched, err := await(ctx, d.signer, func(k signerRole, done func(admit.Fetched, error)) {
		k.role.Book().Fetch(asked.Permit, wanted, admit.Idempotency{Key: asked.Idempotency, Seed: asked.Seed}, func(f admit.Fetched, err error) {
			if errors.Is(err, signer.ErrStopped) && asked.Idempotency != "" { // the API's caller tries again, and its balancer then asks another signer
				err = control.Errorf(control.Unavailable, "%v", err).WithEffect(control.EffectNone).WithHint("ask another signer")
			}
			onceSaved(k, f, f.Receipt, err, done)
		})
	})
	if err == nil && unknown != nil { // the signer has caught up meanwhile
		err = d.checkTags(ctx, fetched.Since.Tags)
	}
	if err != nil {
		return control.Token{}, err
	}
	token := query.NewToken(fetched.Token, fetched.Label)
	token.Life = query.LifeOf(fetched.Since.Life)
	token.Used, token.State, token.Tags = fetched.Since.Used, tokenStates[fetched.Since.Refusal], fetched.Since.Tags
	token.Owner = fetched.Since.Owner
	return token, nil
}

// checkTags refuses a token whose machine would break a test, which may be newer than the permit. The signer judges the tags otherwise.
func (d *permitDesk) checkTags(ctx context.Context, tags []string) error {
	server := d.server.Load()
	if server == nil {
		return classify(signer.ErrBusy)
	}
	err := service.Service{Node: server.Local(), Timeout: issuePatience / 2}.CheckTags(ctx, tags)
	if control.Is(err, control.Invalid) {
		return nil
	}
	return err
}
