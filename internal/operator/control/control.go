// Package control is how commands talk to a running replica, signer or agent:
// HTTP, with JSON bodies, on a unix socket in the role's directory.
//
// A Route names one call and the types of its request and reply. A daemon
// serves it with Handle, and a command makes it with Call, so the two cannot
// disagree. The kernel says which user is calling. Only root and the user who
// runs the daemon are its operators; anyone else may use the few public routes,
// which change nothing.
package control

import (
	"errors"
	"fmt"
)

const (
	socketName = "control.sock"
	// maxRequest fits the largest batch of revocations or re-vouches.
	maxRequest       = 32 << 20
	maxPublicRequest = 4 << 10
	maxReply         = 1 << 30
)

// A Route is one call, with request type Q and reply type R.
type Route[Q, R any] struct {
	Path string
	// Public lets any local user make the call. It must change nothing.
	Public bool
}

// None is the request or reply of a route that needs none.
type None struct{}

// Code classifies an Error.
type Code string

// The kinds of failure. Each has an exit code of its own.
const (
	Failed         Code = "failed"
	Invalid        Code = "invalid"
	Refused        Code = "refused"
	NotFound       Code = "not_found"
	Unavailable    Code = "unavailable"
	Forbidden      Code = "forbidden"
	NeedsApprovals Code = "needs_approvals"
)

// Error is a failure that crosses the socket with its class and a next step.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	Hint    string `json:"hint,omitempty"`
	Effect  Effect `json:"effect,omitempty"`
	// Awaits is set if the signer did nothing, and expects to get what it lacks by itself.
	Awaits Awaited `json:"awaits,omitempty"`
}

// Awaited is something that a signer lacks for a short while.
type Awaited string

// The things that a signer may await.
const (
	AwaitsBlocks      Awaited = "blocks"
	AwaitsCloneAlarms Awaited = "clone_alarms"
)

func (e *Error) Error() string { return e.Message }

// Errorf makes an Error.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// WithHint names the next step.
func (e *Error) WithHint(format string, args ...any) *Error {
	e.Hint = fmt.Sprintf(format, args...)
	return e
}

// AsError gives any error a class, keeping the whole of its message.
func AsError(err error) *Error {
	classified := Error{Code: Failed}
	var inner *Error
	if errors.As(err, &inner) {
		classified = *inner
	}
	classified.Message = err.Error()
	return &classified
}

// Is reports whether err has the given class.
func Is(err error, code Code) bool { return err != nil && AsError(err).Code == code }
