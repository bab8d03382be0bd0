// Package permit lets a provisioning pipeline get join tokens from a signer on
// which it has no login.
//
// A permit is a key, and the log holds its limits: a depot, so many machines a day,
// a longest life for a token, and an expiry. The pipeline dials the signer's permit
// port, both ends prove their keys, and the only thing that can be asked for is a
// token. This package is the pipeline's half; signer/admit judges the request.
package permit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/armor"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const label = "PERMIT"

// ErrRefused is wrapped by a signer's final refusal.
var ErrRefused = errors.New("the signer refused")

// Permit is the pipeline's half. It is a secret.
type Permit struct {
	// Signer is the permit port, and the key that must answer there.
	Signer trust.Coordinator
	Key    trust.PrivateKey
	// Others are the permit ports of further signers.
	Others []trust.Coordinator
}

type file struct {
	signer trust.Coordinator
	seed   [32]byte
}

func (f *file) Code(c *codec.Coder) {
	f.signer.Code(c)
	c.Fixed(f.seed[:])
}

// Reveal returns the text of the permit's file.
func (p Permit) Reveal() string { return string(armor.Encode(label, &file{p.Signer, p.Key.Seed()})) }

// Parse reads a permit's file.
func Parse(text []byte) (Permit, error) {
	var f file
	err := armor.Decode(text, label, &f)
	others, badLine := parsePorts(text)
	return Permit{f.signer, trust.NewKey(f.seed), others}, cmp.Or(err, badLine)
}

// Fetch asks the permit's signers in turn for a token, until one gives it. A refusal may be that of a signer which is retiring.
// Each has an equal share of the time that is left.
func (p Permit) Fetch(ctx context.Context, wanted wire.TokenWanted) (*trust.Token, error) {
	var failures error
	ports := append([]trust.Coordinator{p.Signer}, p.Others...)
	for i, port := range ports {
		turn, cancel := share(ctx, len(ports)-i)
		token, err := p.fetchFrom(turn, port, wanted)
		if cancel(); err == nil {
			return token, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func share(ctx context.Context, among int) (context.Context, context.CancelFunc) {
	if deadline, has := ctx.Deadline(); has {
		return context.WithTimeout(ctx, time.Until(deadline)/time.Duration(among))
	}
	return context.WithCancel(ctx)
}

func (p Permit) fetchFrom(ctx context.Context, port trust.Coordinator, wanted wire.TokenWanted) (*trust.Token, error) {
	h, err := host.New(host.Config{Network: sockets.WithProxy(sockets.OS{}), Key: p.Key})
	if err != nil {
		return nil, err
	}
	defer h.Stop()
	answers := make(chan *wire.TokenIssued, 1)
	h.Post(func() { node.Send(h.Dial(port.Address, port.Key, fetcher(answers)), &wanted) })
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("the signer at %s: %w", port.Address, ctx.Err())
	case answer := <-answers:
		if answer.Retry {
			return nil, fmt.Errorf("the signer at %s: %s", port.Address, answer.Reason)
		} else if answer.Token == "" {
			return nil, fmt.Errorf("%w: %s", ErrRefused, answer.Reason)
		}
		return trust.ParseToken(answer.Token)
	}
}

// fetcher passes on one answer, or one failure in its place.
type fetcher chan<- *wire.TokenIssued

func (fetcher) Opened(node.Link) {}

func (f fetcher) Received(link node.Link, message wire.Message) {
	if answer, ok := message.(*wire.TokenIssued); ok {
		link.Close()
		f <- answer
	}
}

func (f fetcher) Closed(_ node.Link, cause error) {
	f <- &wire.TokenIssued{Reason: fmt.Sprint(cause), Retry: true}
}
