package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestSlowWorkHoldsUpOnlyLaterWorkAndEndsWithItsNode(t *testing.T) {
	p := newPair(1)
	var got []string
	note := func(what string) func() {
		return func() { got = append(got, fmt.Sprint(what, " ", p.Elapsed())) }
	}
	env := p.client.Env()
	for _, name := range []string{"a", "b"} {
		env.Beside(func() {
			note("begin " + name)()
			p.client.Block(2 * time.Second)
			note("end " + name)()
		}, note("done "+name))
	}
	env.After(time.Second, note("timer"))
	p.Run(3 * time.Second)
	p.client.Restart()
	p.Run(time.Minute)
	if want := []string{"begin a 0s", "timer 1s", "end a 2s", "done a 2s", "begin b 2s"}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}
