package home_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os/exec"
	"sync"
	"testing"
	"time"

	"meshlock/internal/core/trust"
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

func TestAwaitLockOutlastsADyingHolderAndNotALiveOne(t *testing.T) {
	dir := home.Dir(t.TempDir())
	unlock, err := dir.Lock()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := dir.AwaitLock(t.Context()); !errors.Is(err, home.ErrInUse) {
		t.Fatalf("beside a live holder: %v", err)
	}
	time.AfterFunc(30*time.Millisecond, unlock)
	next, err := dir.AwaitLock(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	next()
}

func TestMakingKeysOutlastsADyingHolder(t *testing.T) {
	dir := home.Dir(t.TempDir())
	unlock, err := dir.Lock()
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(30*time.Millisecond, unlock)
	if _, err := dir.NewReplica(trust.GenerateKey(rand.Reader), "127.0.0.1:1", home.Config{}); err != nil {
		t.Fatal(err)
	}
}

func TestAwaitLockOutlastsABackupUnlessItIsCancelled(t *testing.T) {
	dir := home.Dir(t.TempDir())
	unlock, err := dir.LockForBackup()
	if err != nil || !dir.IsHeld() {
		t.Fatal("the backup is not seen to hold the directory: ", err)
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := dir.AwaitLock(cancelled); !errors.Is(err, home.ErrInUse) {
		t.Errorf("got %v beside a backup", err)
	}
	time.AfterFunc(2500*time.Millisecond, unlock) // longer than it waits for any other holder
	next, err := dir.AwaitLock(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	next()
}
