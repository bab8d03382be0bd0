// Package edgetest waits for real sockets and goroutines in tests.
package edgetest

import (
	"testing"
	"time"
)

// Patience only bounds a test that has already failed.
const Patience = time.Minute

// Next returns a channel's next value, or fails the test.
func Next[T any](t testing.TB, events <-chan T) T {
	t.Helper()
	select {
	case event := <-events:
		return event
	case <-time.After(Patience):
		t.Fatal("the event never came")
		panic("unreachable")
	}
}

// Eventually returns once a condition holds, or fails the test.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never true: %s", what)
		}
	}
}
