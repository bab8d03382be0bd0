package lab

import (
	"testing"
	"time"

	"meshlock/internal/lab/record"
)

func TestLateUpdatesCannotKeepARunGoing(t *testing.T) {
	quiet := record.Now()
	for saved, want := range map[time.Duration]time.Duration{-time.Second: 59 * time.Second, time.Minute: 2 * time.Minute, time.Hour: 2 * time.Minute} {
		if got := spreadBy(quiet, quiet.Add(saved)); got != quiet.Add(want) {
			t.Errorf("an update saved %v after the load has until %d µs, want %v", saved, got-quiet, want)
		}
	}
}
