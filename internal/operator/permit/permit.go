// Package permit lets a provisioning pipeline get join tokens from a signer on
// which it has no login.
//
// A permit is a key, and the log holds its limits: a depot, so many machines a day,
// a longest life for a token, and an expiry. The pipeline dials the signer's permit
// port, both ends prove their keys, and the only thing that can be asked for is a
// token. This package is the pipeline's half; signer/admit judges the request.
package permit

import (
	"context"
	"errors"
	"fmt"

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
	return Permit{f.signer, trust.NewKey(f.seed)}, err
}

// Fetch asks the permit's signer for a token.
func (p Permit) Fetch(ctx context.Context, wanted wire.TokenWanted) (*trust.Token, error) {
	h, err := host.New(host.Config{Network: sockets.WithProxy(sockets.OS{}), Key: p.Key})
	if err != nil {
		return nil, err
	}
	defer h.Stop()
	answers := make(chan *wire.TokenIssued, 1)
	h.Post(func() { node.Send(h.Dial(p.Signer.Address, p.Signer.Key, fetcher(answers)), &wanted) })
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("the signer at %s: %w", p.Signer.Address, ctx.Err())
	case answer := <-answers:
		if answer.Retry {
			return nil, fmt.Errorf("the signer at %s: %s", p.Signer.Address, answer.Reason)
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
