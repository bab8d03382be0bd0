package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/feed"
)

func TestAServerForgetsAHigherHeadOnceItsLogHasPartedFromThat(t *testing.T) {
	live, lost := restored(t)
	lost.rotate(10)
	server := live.add(live.Begin())
	server.WholeLog = true
	server.Restart()
	live.add(lost.State).Link(server, feed.Upstream)
	if live.Run(10 * time.Second); server.Feed.Lost() == nil {
		t.Fatal("an empty server does not wait for the head that it was shown")
	}
	server.Feed.SetFurthest(lost.State)
	live.offer(server)
	if live.Run(time.Minute); server.Feed.Shown() != nil {
		t.Error("the server still waits for the blocks of the lost branch")
	}
	if server.Feed.Furthest().Head() != live.State.Head() {
		t.Error("the server still goes by the roster of the lost branch")
	}
}
