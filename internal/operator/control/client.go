package control

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"meshlock/internal/core/codec"
	"meshlock/internal/edge/home"
)

// Client calls the daemon of one directory. It is safe for concurrent use, and
// keeps working across that daemon's restarts.
type Client struct {
	// Elsewhere, if set, is the advice in place of starting a process, for a role that this host does not have.
	Elsewhere string

	dir  string
	http *http.Client
	// serving are roles that serve every call that this client makes.
	serving []home.Role
	// isHeld is replaced only by tests.
	isHeld func() bool
	// local is set, in place of all the above, in a client from Server.Local.
	local *Server
	// url and bearer are set, in place of dir, in a client from DialRemote.
	url, bearer string
	// required is the height of Require.
	required *atomic.Uint64
}

// Dial returns a client for the daemon that runs in dir. It connects at each call.
// A daemon of one of the serving roles that lacks a route is taken for another release.
func Dial(dir string, serving ...home.Role) *Client {
	dial := func(ctx context.Context, _, _ string) (conn net.Conn, err error) {
		err = withSocketPath(dir, func(path string) error {
			conn, err = new(net.Dialer).DialContext(ctx, "unix", path)
			return err
		})
		if lacksSocket(err) {
			if spare, failed := dialSpare(ctx, dir); failed == nil {
				return spare, nil
			}
		}
		return conn, err
	}
	return &Client{dir: dir, http: &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}, serving: serving,
		isHeld: home.Dir(dir).ShowsHolder, required: new(atomic.Uint64)}
}

// ServedBy returns the client with other serving roles. The two share their required height.
func (c *Client) ServedBy(roles ...home.Role) *Client {
	other := *c
	other.serving = roles
	return &other
}

// Call makes the call. A failure is always an *Error. After one of class
// Unavailable, a change may or may not have been made.
func (route Route[Q, R]) Call(ctx context.Context, c *Client, request Q) (R, error) {
	if c.local != nil {
		return route.callLocal(ctx, c, request)
	}
	var reply R
	stream, err := c.post(ctx, route.Path, request)
	if err != nil {
		return reply, err
	}
	defer stream.Close()
	body, err := io.ReadAll(io.LimitReader(stream, maxReply))
	if err != nil {
		return reply, c.explain(ctx, err)
	}
	if binary, ok := binaryReply(&reply); ok {
		err = codec.Decode(body, binary)
	} else {
		err = json.Unmarshal(body, &reply)
	}
	if err != nil {
		return reply, c.explain(ctx, err)
	}
	return reply, nil
}

// post sends a request over the socket, and returns the body of a reply that is no failure.
func (c *Client) post(ctx context.Context, path string, request any) (io.ReadCloser, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, Errorf(Invalid, "bad request: %v", err)
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, c.target(path), bytes.NewReader(body))
	if err != nil {
		return nil, AsError(err)
	}
	post.Header.Set(requiredHeader, strconv.FormatUint(c.requiredFor(path), 10))
	if c.IsRemote() {
		post.Header.Set("Authorization", "Bearer "+c.bearer)
	}
	response, err := c.http.Do(post)
	if err != nil {
		return nil, c.explain(ctx, err)
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	if c.IsRemote() {
		return nil, c.remoteFailure(response)
	}
	failure := new(Error)
	if err := json.NewDecoder(io.LimitReader(response.Body, maxReply)).Decode(failure); err != nil {
		return nil, c.explain(ctx, err)
	}
	return nil, c.blameRelease(failure)
}

// blameRelease tells a daemon that has outlived its program from a bad argument.
func (c *Client) blameRelease(failure *Error) *Error {
	for _, role := range c.serving {
		if failure.Message == fmt.Sprintf(noSuchCommand, role) || strings.HasPrefix(failure.Message, "bad request: json: unknown field") {
			return OtherRelease(c.dir)
		}
	}
	return failure
}

const otherRelease = "runs another release of meshlock, which does not know this request: restart it with this program"

// OtherRelease is the failure of a call that the daemon in dir could not read, and so has not acted on.
func OtherRelease(dir string) *Error {
	return Errorf(Unavailable, "the process in %s %s", dir, otherRelease)
}

// IsOtherRelease reports whether a failure is from OtherRelease.
func IsOtherRelease(err error) bool {
	return Is(err, Unavailable) && strings.HasSuffix(err.Error(), otherRelease)
}

// binaryReply picks out the kinds of reply that are too long for JSON.
func binaryReply[R any](reply *R) (codec.Value, bool) {
	switch list := any(reply).(type) {
	case *Machines:
		return list, true
	case *Events:
		return list, true
	case *Blocks:
		return list, true
	}
	return nil, false
}

func lacksSocket(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED)
}

// explainNoSocket tells a process that lacks its socket from none, if it can in time. On a busy host
// the kernel takes seconds to list its locks, and a caller that waited for that would miss the process's start.
func (c *Client) explainNoSocket(ctx context.Context) *Error {
	answer := make(chan bool, 1)
	go func() { answer <- c.isHeld() }()
	select {
	case <-ctx.Done():
		return Errorf(Unavailable, "no meshlock process takes commands in %s", c.dir).
			WithHint("one may be starting; if not, start it, or name another directory with --dir")
	case held := <-answer:
		if held {
			return Errorf(Unavailable, "a meshlock process holds %s, but takes no commands", c.dir).
				WithHint("it may be starting; if its disk is full or read-only, commands reach it only through /dev/shm")
		}
		return Errorf(Unavailable, "no meshlock process is running in %s", c.dir).
			WithHint("%s", cmp.Or(c.Elsewhere, "start it, or name another directory with --dir"))
	}
}

func (c *Client) explain(ctx context.Context, err error) *Error {
	switch {
	case c.IsRemote() && ctx.Err() == nil:
		return Errorf(Unavailable, "cannot reach the signer: %v", err).WithHint("it is safe to repeat the command")
	case lacksSocket(err):
		return c.explainNoSocket(ctx)
	case errors.Is(err, fs.ErrPermission):
		return Errorf(Forbidden, "this user may not enter %s", c.dir).WithHint("run the command as root")
	case errors.Is(err, context.DeadlineExceeded):
		return Errorf(Unavailable, "no answer in time; a change may still take effect").
			WithHint("`meshlock doctor` says what is holding it up, and --timeout waits longer")
	case errors.Is(err, context.Canceled):
		return Errorf(Unavailable, "interrupted; a change may still take effect")
	}
	return Errorf(Unavailable, "lost the process in %s: %v", c.dir, err).WithHint("it is safe to repeat the command")
}
