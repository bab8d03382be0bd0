// Package simtest has what the simulated tests of all packages share.
//
// A simulated test owns its world, clock included, so it can run beside any other test.
package simtest

import (
	"strings"
	"testing"
)

// Parallel runs a top-level test beside the others. Set-up functions call it, so it accepts a test that is already
// parallel. It leaves benchmarks alone, and also subtests, whose parents may use what they did.
func Parallel(tb testing.TB) {
	t, isTest := tb.(*testing.T)
	if !isTest || strings.Contains(t.Name(), "/") {
		return
	}
	defer func() {
		// The testing package has no other way to say that a test is already parallel.
		if r := recover(); r != nil && r != "testing: t.Parallel called multiple times" {
			panic(r)
		}
	}()
	t.Parallel()
}

// Seeds is how many seeds a test runs: all of them, or under -short at most three.
func Seeds(all uint64) uint64 {
	if testing.Short() {
		return min(all, 3)
	}
	return all
}
