package host

import (
	"testing"

	"meshlock/internal/edge/edgetest"
)

func TestWorkRunsInOrderAndHoldsUpNoCallback(t *testing.T) {
	n, release, order := newClient(t), make(chan struct{}), make(chan string, 5)
	note := func(what string) func() { return func() { order <- what } }
	n.do(func() {
		n.Beside(func() { <-release }, note("first"))
		n.Beside(func() {}, note("second"))
	})
	n.do(note("callback"))
	close(release)
	for _, want := range []string{"callback", "first", "second"} {
		if got := edgetest.Next(t, order); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
}

func TestStopWaitsForRunningWorkAndDropsTheRest(t *testing.T) {
	n, began, release, finished := newClient(t), make(chan struct{}, 1), make(chan struct{}), false
	never := func() { t.Error("ran after the node ended") }
	n.do(func() {
		n.Beside(func() {
			began <- struct{}{}
			<-release
			finished = true
		}, never)
		n.Beside(never, never)
	})
	edgetest.Next(t, began)
	n.Fail(nil)
	go close(release)
	if n.Stop(); !finished {
		t.Fatal("Stop returned while work was running")
	}
}

func TestUrgentWorkWaitsForNoOtherAndStopWaitsForIt(t *testing.T) {
	n, began, release, finished := newClient(t), make(chan struct{}, 1), make(chan struct{}), false
	n.do(func() {
		n.Beside(func() { <-release }, func() {})
		n.Urgently(func() {
			began <- struct{}{}
			<-release
			finished = true
		}, func() {})
	})
	edgetest.Next(t, began)
	n.Fail(nil)
	go close(release)
	if n.Stop(); !finished {
		t.Fatal("Stop returned while work was running")
	}
}

func TestWorkApartWaitsForNeitherOtherLane(t *testing.T) {
	n, release, done := newClient(t), make(chan struct{}), make(chan struct{}, 1)
	defer close(release)
	n.do(func() {
		n.Beside(func() { <-release }, func() {})
		n.Urgently(func() { <-release }, func() {})
		n.Apart(func() {}, func() { done <- struct{}{} })
	})
	edgetest.Next(t, done)
}

func TestWorkApartIsFollowedUpAheadOfQueuedWork(t *testing.T) {
	n, order := newClient(t), make(chan byte, 4)
	n.do(func() {
		for range 3 {
			n.Post(func() { order <- 'w' })
		}
		n.Apart(func() {}, func() { order <- 'a' })
		edgetest.Eventually(t, "the work apart is done", func() bool { return n.waitingProbes() == 1 })
	})
	for _, want := range []byte("awww") {
		if got := edgetest.Next(t, order); got != want {
			t.Fatalf("%c came in place of %c", got, want)
		}
	}
}
