package worker

import (
	"testing"
	"time"
)

func TestASlowProcessorSleepsInProportionToItsWork(t *testing.T) {
	var p processor
	p.times.Store(20)
	began := time.Now()
	end := p.step()
	for from := threadTime(); threadTime()-from < 2*time.Millisecond; {
		continue
	}
	if end(); time.Since(began) < 40*time.Millisecond {
		t.Errorf("2 ms of work took %v", time.Since(began))
	}
}
