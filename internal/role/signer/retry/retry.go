// Package retry has what the parts of a signer share for requests that must wait: the errors that
// ask a caller to try again, and a bounded list of the callers that wait for one result.
package retry

import (
	"errors"
	"fmt"
)

var (
	// ErrBusy means that too much is waiting. Nothing was done; try again later.
	ErrBusy = errors.New("the signer has too much waiting")
	// ErrBehind means that the signer has yet to catch up with the log.
	ErrBehind = errors.New("the signer is still catching up with the log")
	// ErrOvertaken ends a record that was judged without one from before a crash. It can never be sealed, so judge its request again.
	ErrOvertaken = fmt.Errorf("%w: a request from before its restart was sealed first", ErrBehind)
)

// MaxWaiters bounds the callers that wait for one result.
const MaxWaiters = 64

// Add adds a caller to those that wait. If there are too many, the oldest gets ErrBusy, since it has most likely given up.
func Add[T any](waiters []func(T, error), done func(T, error)) []func(T, error) {
	if len(waiters) == MaxWaiters {
		var none T
		waiters[0](none, ErrBusy)
		waiters = waiters[1:]
	}
	return append(waiters, done)
}

// Tell gives every waiter the result.
func Tell[T any](waiters []func(T, error), result T, err error) {
	for _, done := range waiters {
		done(result, err)
	}
}
