package fetch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// download runs a stream for a minute over a line that serves requests in order. Stall delays each answer further.
// It returns the share of the line that was used, and the longest queue after the first few seconds.
func download(small bool, rate int, roundTrip time.Duration, stall func() time.Duration) (used float64, queue time.Duration) {
	const began, lasting = time.Second, time.Minute
	st, now, free, bytes := &stream[int]{path: &path{small: small}}, began, began, 0
	var due []time.Duration
	for now < began+lasting {
		for st.hasRoom(now) {
			size := st.pieceBytes()
			st.add(ask[int]{bytes: size, at: now})
			free = max(free, now) + time.Duration(size)*time.Second/time.Duration(rate)
			due = append(due, free+roundTrip+stall())
			if now > began+2*Patience {
				queue = max(queue, free-now)
			}
		}
		now, due = max(now, due[0]), due[1:]
		bytes += st.answered(now).bytes
	}
	return float64(bytes) / float64(rate) / lasting.Seconds(), queue
}

func TestTheWindowFillsALineAndKeepsItsQueueShort(t *testing.T) { fillLines(t, false) }

func TestAStreamThatBeganWithASmallObjectKeepsItsQueueShort(t *testing.T) { fillLines(t, true) }

func fillLines(t *testing.T, small bool) {
	for _, rate := range []int{12_500, 25_000, 125_000, 1_250_000} {
		for _, roundTrip := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond} {
			t.Run(fmt.Sprint(rate, " ", roundTrip), func(t *testing.T) {
				random := rand.New(rand.NewPCG(1, 1))
				used, queue := download(small, rate, roundTrip, func() time.Duration { return time.Duration(random.Int64N(int64(30 * time.Millisecond))) })
				// After each measurement a whole window is asked for at once.
				packet := leastPiece * time.Second / time.Duration(rate)
				if used < 0.8 || queue > roundTrip+2*targetQueue+3*packet {
					t.Errorf("it used %.2f of the line, with a queue of up to %v", used, queue)
				}
			})
		}
	}
}

func TestAnswersThatAStallHasBunchedOpenNoWideWindow(t *testing.T) {
	p := &path{small: true}
	for i := range 5 {
		p.measure(10*time.Second+time.Duration(i)*time.Millisecond, 8*time.Second, leastPiece, (i+1)*leastPiece)
	}
	if p.window() > 40<<10 {
		t.Errorf("the window is %d", p.window())
	}
}
