package admit

import (
	"reflect"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// fetchAt judges a request as Fetch does, and counts it as the log would.
func fetchAt(p *PermitInfo, wanted wire.TokenWanted, now time.Time) (TokenSpec, error) {
	spec, err := p.allow(wanted, now)
	if err == nil {
		p.Spending = p.after(&trust.TokenBatch{Tokens: []trust.TokenTerms{{Uses: spec.Uses}}, Issued: seconds(now)})
	}
	return spec, err
}

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

func TestAPermitsLimitsHoldAcrossClockChanges(t *testing.T) {
	p := PermitInfo{PermitSpec: PermitSpec{Label: "ci", Depots: []string{"leeds"}, PerDay: 3, TokenLifetime: time.Hour}, Expires: noon.Add(3 * day)}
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
		got, err := fetchAt(&p, step.wanted, now)
		if (err == nil) != step.allowed || step.allowed && !reflect.DeepEqual(got, TokenSpec{Uses: step.wanted.Uses, Depot: "leeds", Lifetime: time.Hour, Label: "ci"}) {
			t.Errorf("%s: got %+v, %v", step.why, got, err)
		}
	}
}
