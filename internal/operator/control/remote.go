package control

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync/atomic"

	"meshlock/internal/core/codec"
)

// A command can make its calls through a signer's API, with a permit. The API passes on only some routes.

// RemotePrefix comes before a route's path, under the API's URL.
const RemotePrefix = "/commands"

// A Remote says how signers' APIs are reached, and with which permit.
type Remote struct {
	URLs   []string
	Bearer string
	TLS    *tls.Config
}

// DialRemote returns a client for the first of some signers that serves the permit. It keeps to that one, as a workflow needs.
// Each signer has until the end of a context from turn.
func DialRemote(remote Remote, turn func() (context.Context, context.CancelFunc)) (*Client, error) {
	transport := &http.Transport{TLSClientConfig: remote.TLS, Proxy: http.ProxyFromEnvironment}
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse } // the secret goes to no other address
	var failures error
	for _, url := range remote.URLs {
		c := &Client{url: url, bearer: remote.Bearer, http: &http.Client{Transport: transport, CheckRedirect: stay}, required: new(atomic.Uint64)}
		ctx, cancel := turn()
		_, err := c.Status(ctx)
		if cancel(); err == nil {
			return c, nil
		} else if !Is(err, Unavailable) {
			return nil, err
		}
		failures = errors.Join(failures, err)
	}
	return nil, Errorf(Unavailable, "no signer in the permit's file has answered, and nothing was done: %v", failures).WithEffect(EffectNone).
		WithHint("`meshlock permit accept` on another signer prints lines that add it to the file")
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
