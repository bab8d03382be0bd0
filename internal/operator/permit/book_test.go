package permit

import (
	"path/filepath"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

func TestLimitsHoldAcrossRestartsAndClockChanges(t *testing.T) {
	path, holder := filepath.Join(t.TempDir(), "permits.json"), trust.PublicKey{1}
	noon := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	open := func() *Book {
		book, err := OpenBook(path)
		if err != nil {
			t.Fatal(err)
		}
		return book
	}
	if err := open().Add(Terms{Key: holder, Label: "ci", Depot: "leeds", PerDay: 3, TokenLifetime: time.Hour, Expires: noon.Add(72 * time.Hour)}); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		why     string
		hours   time.Duration
		wanted  wire.TokenWanted
		allowed bool
	}{
		{"within the limits", 0, wire.TokenWanted{Uses: 2, Depot: "Leeds"}, true},
		{"over the day's count", 0, wire.TokenWanted{Uses: 2}, false},
		{"a count that would wrap", 0, wire.TokenWanted{Uses: 1<<32 - 1}, false},
		{"another depot", 0, wire.TokenWanted{Uses: 1, Depot: "york"}, false},
		{"too long a life", 0, wire.TokenWanted{Uses: 1, Seconds: 3601}, false},
		{"refusals cost nothing", 11, wire.TokenWanted{Uses: 1}, true},
		{"the clock went back", -48, wire.TokenWanted{Uses: 1}, false},
		{"the next day", 12, wire.TokenWanted{Uses: 3}, true},
		{"expired", 72, wire.TokenWanted{Uses: 1}, false},
	} {
		now := noon.Add(step.hours * time.Hour)
		got, err := open().Spend(holder, step.wanted, Now{now, now})
		if (err == nil) != step.allowed || step.allowed && got != (Allowance{step.wanted.Uses, "leeds", time.Hour, "ci"}) {
			t.Errorf("%s: got %+v, %v", step.why, got, err)
		}
	}
	if _, err := open().Spend(trust.PublicKey{2}, wire.TokenWanted{Uses: 1}, Now{noon, noon}); err == nil {
		t.Error("a stranger got a token")
	}
}

func TestAFastClockNeitherEarnsNorSpendsAnotherDay(t *testing.T) {
	const day = 24 * time.Hour
	noon := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	terms := Terms{PerDay: 1, TokenLifetime: time.Hour, Expires: noon.Add(9 * day)}
	for i, step := range []struct {
		at, lead time.Duration
		allowed  bool
	}{{0, 3 * day, true}, {0, 4 * day, false}, {day, 0, true}, {2 * day, 8 * day, false}} {
		now := noon.Add(step.at)
		if _, err := terms.spend(wire.TokenWanted{Uses: 1}, Now{now.Add(step.lead), now}); (err == nil) != step.allowed {
			t.Errorf("step %d: %v", i, err)
		}
	}
}
