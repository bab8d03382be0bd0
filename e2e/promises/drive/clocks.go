package drive

import (
	"bytes"
	"context"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"time"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
)

var clockSteps = []time.Duration{3 * time.Hour, 2 * 24 * time.Hour, 400 * 24 * time.Hour}

// wrongClock steps some nodes' wall clocks forward or back, and later puts them right.
func wrongClock(of victims) fault {
	return func(ctx context.Context, r *rand.Rand) (err error) {
		for _, c := range of(r) {
			if !c.await(ctx, check.Reach, func(*status) bool { return true }) { // it has then noted when it started
				return fmt.Errorf("%s gives no status", c.Name)
			}
			by := pick(r, clockSteps) * time.Duration(1-2*r.IntN(2))
			defer c.add(record.Event{Kind: record.Skewed, Began: record.Now(), By: by})
			defer func() { err = errors.Join(err, c.setClock(ctx, 0)) }()
			err = errors.Join(err, c.setClock(ctx, by))
		}
		pause(ctx, 2*time.Second+2*hold(r))
		return err
	}
}

var vdsoLine = regexp.MustCompile(`(?m)^.*\[vdso\]$`)

// setClock puts the wall clock of the node's process ahead, as libfaketime would for a C program: the process's own copy of
// the kernel's clock_gettime adds the offset. The program and the host's clock are untouched.
func (c *client) setClock(ctx context.Context, by time.Duration) (err error) {
	if runtime.GOARCH != "amd64" {
		return errors.New("wrong clocks need x86-64")
	}
	thaw, err := freezeAll(c)
	defer func() { err = errors.Join(err, thaw()) }()
	maps, unread := os.ReadFile(fmt.Sprintf("/proc/%d/maps", c.pid.Load()))
	var low, high int64
	_, unparsed := fmt.Sscanf(string(vdsoLine.Find(maps)), "%x-%x", &low, &high)
	if err := errors.Join(err, c.awaitFrozen(ctx), unread, unparsed); err != nil {
		return err
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", c.pid.Load()), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	image := make([]byte, high-low)
	if _, err := memory.ReadAt(image, low); err != nil {
		return err
	}
	if err := offsetClock(image, by); err != nil {
		return err
	}
	_, err = memory.WriteAt(image, low)
	return err
}

// offsetClock makes clock_gettime in an image of the vDSO jump to new code at the image's end.
func offsetClock(image []byte, by time.Duration) error {
	library, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return err
	}
	symbols, err := library.DynamicSymbols()
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "__vdso_clock_gettime" })
	if i < 0 {
		return errors.Join(errors.New("the vDSO has no clock_gettime"), err)
	}
	entry, spare := int(symbols[i].Value), len(image)-64
	word := func(n int) []byte { return binary.LittleEndian.AppendUint32(nil, uint32(n)) }
	copy(image[spare:], slices.Concat(
		[]byte{0xb8, 0xe4, 0, 0, 0, 0x0f, 0x05}, // the real call
		[]byte{0x85, 0xff, 0x75, 0x07},          // unless it is for the wall clock, skip the sum
		[]byte{0x48, 0x81, 0x06}, word(int(by.Seconds())), []byte{0xc3}))
	copy(image[entry:], append([]byte{0xe9}, word(spare-entry-5)...))
	return nil
}
