package sockets

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

var first, second = netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")

func TestANameResolvesHoweverSlowTheResolverAndOutlastsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type answer struct {
			after   time.Duration
			address netip.Addr
		}
		answers := make(chan answer, 1)
		d := &directory{names: map[string]*entry{}, lookUp: func(context.Context, string) ([]netip.Addr, error) {
			a := <-answers
			if time.Sleep(a.after); !a.address.IsValid() {
				return nil, errors.New("no name server answers")
			}
			return []netip.Addr{a.address}, nil
		}}
		for i, step := range []struct {
			answer
			want   netip.Addr
			within time.Duration
		}{
			{answer{0, netip.Addr{}}, netip.Addr{}, 0},
			{answer{6 * time.Second, first}, netip.Addr{}, 5 * time.Second},
			{answer{6 * time.Second, first}, first, headStart},
			{answer{20 * time.Second, netip.Addr{}}, first, headStart},
			{answer{0, netip.Addr{}}, first, 0},
			{answer{0, second}, second, 0},
			{answer{6 * time.Second, first}, second, headStart},
			{answer{6 * time.Second, first}, first, headStart},
		} {
			answers <- step.answer
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			began := time.Now()
			got, err := d.resolve(ctx, "replica.example")
			if cancel(); time.Since(began) > step.within || (err == nil) != step.want.IsValid() || err == nil && !slices.Equal(got, []netip.Addr{step.want}) {
				t.Fatalf("step %d: %v, %v after %v", i, got, err, time.Since(began))
			}
			time.Sleep(lookupLimit)
		}
	})
}

func TestADeadAddressOfANameHidesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusing := netip.MustParseAddr("127.0.0.3")
		dial := func(ctx context.Context, address netip.Addr) (net.Conn, error) {
			switch address {
			case first:
				<-ctx.Done()
				return nil, ctx.Err()
			case refusing:
				return nil, syscall.ECONNREFUSED
			}
			conn, _ := net.Pipe()
			return conn, nil
		}
		began := time.Now()
		if _, err := dialAny(t.Context(), []netip.Addr{first, refusing, second}, dial); err != nil || time.Since(began) != headStart {
			t.Fatalf("%v after %v", err, time.Since(began))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := dialAny(ctx, []netip.Addr{first, refusing}, dial); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatal(err)
		}
	})
}

func TestRecallNeverWaitsAndAsksSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := [][]netip.Addr{nil, {first}, {second}}
		d := &directory{names: map[string]*entry{}, lookUp: func(context.Context, string) (found []netip.Addr, err error) {
			if found, answers = answers[0], answers[1:]; found == nil {
				err = errors.New("no name server answers")
			}
			return found, err
		}}
		var last []netip.Addr
		for _, want := range slices.Clone(answers) {
			stale := d.recall("hub.example")
			synctest.Wait()
			if got := d.recall("hub.example"); !slices.Equal(stale, last) || !slices.Equal(got, want) {
				t.Fatalf("it recalled %v and then %v: want %v and then %v", stale, got, last, want)
			}
			last = want
			time.Sleep(recallFor)
		}
	})
}
