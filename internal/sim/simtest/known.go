package simtest

import (
	"flag"
	"testing"
)

var knownMisses = flag.Bool("known-misses", false, "fail the tests of known issues that show their faults")

// Strict reports whether -known-misses is set, so that a fault which docs/known-issues.md lists must fail its test.
func Strict() bool { return *knownMisses }

// ExpectedFailure returns a function that logs a fault which docs/known-issues.md lists, or fails the test under -known-misses.
func ExpectedFailure(tb testing.TB) func(format string, args ...any) {
	if Strict() {
		return tb.Errorf
	}
	return func(format string, args ...any) {
		tb.Helper()
		tb.Logf("expected failure: "+format, args...)
	}
}

// ExpectFault reports a known fault as an expected failure, or logs that the test did not show it.
func ExpectFault(tb testing.TB, shown bool, fault string) {
	tb.Helper()
	if shown {
		ExpectedFailure(tb)("%s", fault)
	} else {
		tb.Log("open, but passed: see docs/known-issues.md")
	}
}
