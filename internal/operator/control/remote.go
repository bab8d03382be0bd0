package control

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"meshlock/internal/core/codec"
)

// A command can make its calls through a signer's API, with a permit. The API passes on only some routes.

// RemotePrefix comes before a route's path, under the API's URL.
const RemotePrefix = "/commands"

// probePatience is how long a signer has to show that it has a quorum, before the others are tried.
const probePatience = time.Second

// A Remote says how signers' APIs are reached, and with which permit.
type Remote struct {
	URLs   []string
	Bearer string
	// TLS says, by URL, which certificates are trusted.
	TLS map[string]*tls.Config
}

func (r *Remote) client(url string) *Client {
	transport := &http.Transport{TLSClientConfig: r.TLS[url], Proxy: http.ProxyFromEnvironment}
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse } // the secret goes to no other address
	return &Client{url: url, bearer: r.Bearer, http: &http.Client{Transport: transport, CheckRedirect: stay}, required: new(atomic.Uint64)}
}

// DialRemote returns a client for the first of some signers that serves the permit, unless that has no quorum and a later one has.
// It keeps to that one, as a workflow needs. Each signer has until the end of a context from turn.
func DialRemote(remote Remote, turn func() (context.Context, context.CancelFunc)) (*Client, error) {
	var failures error
	for i, url := range remote.URLs {
		c := remote.client(url)
		ctx, cancel := turn()
		status, err := c.Status(ctx)
		if cancel(); err == nil {
			if later := remote.URLs[i+1:]; len(later) > 0 && !status.knowsOfNoQuorum() && !c.hasQuorum(turn) {
				return cmp.Or(remote.withQuorum(later, turn), c), nil
			}
			return c, nil
		} else if !Is(err, Unavailable) {
			return nil, err
		}
		failures = errors.Join(failures, err)
	}
	return nil, Errorf(Unavailable, "no signer in the permit's file has answered, and nothing was done: %v", failures).WithEffect(EffectNone).
		WithHint("`meshlock permit accept` on another signer prints lines that add it to the file")
}

// withQuorum asks some signers at once, so that a revocation without a quorum does not wait for each. It returns nil if none has one.
func (r *Remote) withQuorum(urls []string, turn func() (context.Context, context.CancelFunc)) *Client {
	answers := make(chan *Client, len(urls))
	for _, url := range urls {
		go func() {
			if c := r.client(url); c.hasQuorum(turn) {
				answers <- c
			} else {
				answers <- nil
			}
		}()
	}
	for range urls {
		if c := <-answers; c != nil {
			return c
		}
	}
	return nil
}

// hasQuorum takes a signer's word that it has none, since only a time-out could show that.
func (c *Client) hasQuorum(turn func() (context.Context, context.CancelFunc)) bool {
	ctx, cancel := turn()
	defer cancel()
	ctx, stop := context.WithTimeout(ctx, 2*probePatience)
	defer stop()
	status, err := c.Status(ctx)
	if err != nil || status.Unhealthy() != "" {
		return false
	}
	_, err = ConfirmRoute.Call(ctx, c, probePatience)
	return err == nil
}

// knowsOfNoQuorum reports whether a signer hears from a leading replica that too few signers vote, so that no other could do more.
func (s *Status) knowsOfNoQuorum() bool {
	return s.ReachesFleet() && s.Signer != nil && s.Authority != nil && s.Signer.Votes < s.Authority.Quorum
}

// IsRemote reports whether the client goes through an API.
func (c *Client) IsRemote() bool { return c.url != "" }

// remoteFailure reads the API's form of a failure. A proxy's own page has none.
func (c *Client) remoteFailure(response *http.Response) *Error {
	var body struct{ Error *Error }
	if json.NewDecoder(io.LimitReader(response.Body, maxPublicRequest<<8)).Decode(&body) != nil || body.Error == nil {
		return Errorf(Unavailable, "%s answered %s; a change may still take effect", c.url, response.Status)
	}
	if response.StatusCode == http.StatusUnauthorized {
		body.Error.Code = Forbidden
	}
	return body.Error
}

// For returns a local client for one remote call, which is held to the height that the call requires.
func (c *Client) For(r *http.Request) *Client {
	one := *c
	one.required = new(atomic.Uint64)
	one.Require(RequiredHeight(contextOf(r)))
	return &one
}

// EncodeReply returns the body of a reply, as Call reads it.
func EncodeReply[R any](reply R) ([]byte, error) {
	if binary, ok := binaryReply(&reply); ok {
		return codec.Encode(binary), nil
	}
	return json.Marshal(reply)
}

// target returns the URL of a route.
func (c *Client) target(path string) string {
	if c.IsRemote() {
		return c.url + RemotePrefix + path
	}
	return "http://meshlock" + path
}
