package check

import (
	"testing"

	"meshlock/internal/lab/record"
)

func TestOnlyTimesApartShortenAPause(t *testing.T) {
	replies := []record.Time{at(1), at(2), at(9), at(10), at(13)}
	for name, c := range map[string]struct {
		apart spans
		want  span
	}{
		"never apart":         {nil, span{at(2), at(9)}},
		"apart in the middle": {spans{{at(3), at(5)}}, span{at(5), at(9)}},
		"apart throughout":    {spans{{at(2), at(8.5)}}, span{at(10), at(13)}},
		"apart for good":      {spans{{at(4), never}}, span{at(2), at(4)}},
	} {
		if got := longestPause(replies, c.apart); got != c.want {
			t.Errorf("%s: the longest pause is %v, want %v", name, got, c.want)
		}
	}
}

func TestAPauseAtADisturbedServerBreaksP6(t *testing.T) {
	for silence, broken := range map[float64]int{4.9: 0, 5.1: 1} {
		f := newFixture()
		f.Exchanges = append(f.Exchanges, record.Exchange{ID: 90, Purpose: record.Disturbed, From: 0, To: 1, Due: at(20), Done: at(20.02), Ended: at(20.02 + silence)})
		f.Deliveries = append(f.Deliveries,
			record.Delivery{Exchange: 90, From: f.end(0, 20), To: f.end(1, 20.01)}, record.Delivery{Exchange: 90, From: f.end(1, 20.01), To: f.end(0, 20.02)})
		if r := f.check(t); r.Gap.Count != 1 || r.Gap.Max < 1000*silence-10 || r.Promises["P6"].Broken != broken {
			t.Errorf("after %v s of silence the gap is %+v, and P6 is %+v", silence, r.Gap, r.Promises["P6"])
		}
	}
}
