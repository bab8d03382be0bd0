package ends

import (
	"testing"
	"time"

	"meshlock/internal/core/codec/codectest"
)

func FuzzPage(f *testing.F) {
	codectest.Fuzz(f, &page{first: pageSlots, saved: 1 << 31, histories: []history{{}, {located: true, seen: 9, unheard: time.Minute, silent: time.Hour}}})
}

func FuzzExpired(f *testing.F) {
	codectest.Fuzz(f, &expiredRows{{depot: 3, count: 40}, {depot: 300, count: 1}})
}
