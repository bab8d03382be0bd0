package parallel

import (
	"fmt"
	"slices"
	"testing"
)

func TestEveryJobRunsOnceAndErrorsKeepTheirOrder(t *testing.T) {
	for _, together := range []int{0, 1, 3, 100} {
		runs := make([]int, 8)
		err := Each(len(runs), together, func(job int) error {
			if runs[job]++; job%3 == 1 {
				return fmt.Errorf("job %d", job)
			}
			return nil
		})
		if want := "job 1\njob 4\njob 7"; err == nil || err.Error() != want || slices.Min(runs) != 1 || slices.Max(runs) != 1 {
			t.Errorf("%d at a time: the runs were %v, and the error %q", together, runs, err)
		}
	}
}

func TestJobsRunInOrderOneAtATime(t *testing.T) {
	var order []int
	if err := Each(4, 1, func(job int) error { order = append(order, job); return nil }); err != nil || !slices.Equal(order, []int{0, 1, 2, 3}) {
		t.Errorf("the order was %v, and the error %v", order, err)
	}
}
