package home_test

import (
	"context"
	"os/exec"
	"sync"
	"testing"

	"meshlock/internal/edge/home"
)

func TestAnUnlockedDirectoryIsFreeEvenWhileChildrenStart(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var children sync.WaitGroup
	defer children.Wait()
	defer stop()
	for range 2 {
		children.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run() // only the fork matters
			}
		})
	}
	dir := home.Dir(t.TempDir())
	for range 5000 {
		unlock, err := dir.Lock()
		if err != nil {
			t.Fatal(err)
		}
		unlock()
	}
}
