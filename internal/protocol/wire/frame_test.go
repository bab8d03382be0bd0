package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

const undefinedKind = 255

func frameHead(kind Kind, size int) []byte {
	return binary.AppendUvarint([]byte{byte(kind)}, uint64(size))
}

func definedKinds() []Kind {
	var kinds []Kind
	for kind, defined := range definitions {
		if defined.empty != nil {
			kinds = append(kinds, Kind(kind))
		}
	}
	return kinds
}

// scramble sets every exported field that it can reach to a small value.
func scramble(v reflect.Value, random *rand.Rand, depth int) {
	if !v.CanSet() || depth > 12 {
		return
	}
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(random.IntN(2) == 0)
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		v.SetUint(random.Uint64N(4))
	case reflect.String:
		v.SetString("abc"[:random.IntN(4)])
	case reflect.Interface:
		if v.Type() == reflect.TypeFor[trust.Denial]() {
			kinds := []trust.Denial{new(trust.Hold), new(trust.Order), new(trust.Removal), new(trust.Disablement)}
			d := reflect.ValueOf(kinds[random.IntN(len(kinds))])
			scramble(d.Elem(), random, depth+1)
			v.Set(d)
		} else if v.Type() == reflect.TypeFor[trust.Action]() {
			v.Set(reflect.ValueOf(new(trust.Change)))
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		scramble(v.Elem(), random, depth+1)
	case reflect.Slice:
		n := random.IntN(3)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			scramble(v.Index(i), random, depth+1)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			scramble(v.Field(i), random, depth+1)
		}
	}
}

// holdsOneDenial is true of the messages whose zero value has no encoding.
func holdsOneDenial(m Message) bool {
	_, has := reflect.TypeOf(m).MethodByName("ID")
	return has
}

// sampleBodies returns encodings of a kind. Not all of them are valid.
func sampleBodies(kind Kind, count int) [][]byte {
	random := rand.New(rand.NewPCG(1, uint64(kind)))
	var bodies [][]byte
	if !holdsOneDenial(definitions[kind].empty()) {
		bodies = append(bodies, codec.Encode(definitions[kind].empty()))
	}
	if kind == kindProposed { // no random fields make a proposal
		n := trusttest.New(1, 1)
		p := proposal.New(&n.State.Trail)
		p.Parts = []proposal.Part{{Action: n.Burn(0).Change}}
		bodies = append(bodies, codec.Encode(p))
	}
	for range count {
		m := definitions[kind].empty()
		scramble(reflect.ValueOf(m).Elem(), random, 0)
		bodies = append(bodies, codec.Encode(m))
	}
	return bodies
}

// checkOneEncoding reports whether Read accepts a body.
func checkOneEncoding(t *testing.T, kind Kind, body []byte) bool {
	t.Helper()
	frame := append(frameHead(kind, len(body)), body...)
	m, err := Read(bytes.NewReader(frame))
	if err != nil {
		return false
	}
	if again := Encode(m); !bytes.Equal(again, frame) {
		t.Fatalf("%T: %x was accepted, but encodes as %x", m, frame, []byte(again))
	}
	return true
}

func TestEveryKindHasOneEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, kind := range definedKinds() {
		accepted := 0
		for _, body := range sampleBodies(kind, 100) {
			if checkOneEncoding(t, kind, body) {
				accepted++
				if checkOneEncoding(t, kind, append(bytes.Clone(body), 0)) {
					t.Errorf("kind %d accepts a trailing byte", kind)
				}
			}
			for i := 0; i < 20 && len(body) > 0; i++ {
				damaged := bytes.Clone(body)
				damaged[random.IntN(len(body))] = byte(random.Uint32())
				checkOneEncoding(t, kind, damaged)
			}
		}
		if accepted == 0 {
			t.Errorf("no sample of %T is readable", definitions[kind].empty())
		}
	}
}

func TestEveryKindHasItsLimitCheckedBeforeTheBody(t *testing.T) {
	for kind, defined := range definitions {
		limit := defined.limit
		if defined.empty == nil {
			limit = MaxBody
		}
		if _, err := Read(bytes.NewReader(frameHead(Kind(kind), limit+1))); !errors.Is(err, ErrTooLarge) {
			t.Errorf("kind %d: got %v", kind, err)
		}
	}
}

func TestAnUnknownKindIsSkipped(t *testing.T) {
	next := Encode(&Raft{Message: []byte("next")})
	stream := bytes.NewReader(append(append(frameHead(undefinedKind, 3), 1, 2, 3), next...))
	if _, err := Read(stream); !errors.Is(err, ErrUnknownKind) {
		t.Fatalf("got %v", err)
	}
	if m, err := Read(stream); err != nil || !bytes.Equal(Encode(m), next) {
		t.Fatalf("then got %v, %v", m, err)
	}
	if _, err := Read(stream); !errors.Is(err, io.EOF) {
		t.Fatalf("at the end got %v", err)
	}
}

func TestATruncatedFrameIsNeverAMessage(t *testing.T) {
	for _, frame := range [][]byte{Encode(&Raft{Message: make([]byte, 300)}), append(frameHead(undefinedKind, 2), 1, 2)} {
		for n := range frame {
			if m, err := Read(bytes.NewReader(frame[:n])); err == nil || errors.Is(err, ErrUnknownKind) {
				t.Fatalf("%d of %d bytes: got %v, %v", n, len(frame), m, err)
			}
		}
	}
}

func TestLargeFramesSurvive(t *testing.T) {
	for _, size := range []int{127, 128, 128 << 10, 128<<10 + 1, MaxBody - 100} {
		want := &Raft{Message: make([]byte, size)}
		_, _ = rand.NewChaCha8([32]byte{}).Read(want.Message)
		if got, err := Read(bytes.NewReader(Encode(want))); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%d bytes came back wrong: %v", size, err)
		}
	}
}

func TestAClaimedSizeAllocatesLittle(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Read(bytes.NewReader(frameHead(new(Raft).Kind(), MaxBody)))
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > MaxBody/8 {
		t.Fatalf("allocated %d bytes and got %v", spent, err)
	}
}

// FuzzMessage covers the decoder of every kind.
func FuzzMessage(f *testing.F) {
	for _, kind := range definedKinds() {
		for _, body := range sampleBodies(kind, 5) {
			f.Add(uint8(kind), body)
		}
	}
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) { checkOneEncoding(t, Kind(kind), body) })
}

// FuzzVouches starts from lists at their cap and above it, which FuzzMessage's samples are too short to reach.
func FuzzVouches(f *testing.F) {
	f.Add(codec.Encode(&AskVouches{After: 1<<64 - 1, Slot: 1<<32 - 1}))
	for _, count := range []int{0, 1, MaxVouches, MaxVouches + 1} {
		vouch := VouchOf(&trust.Credential{Slot: 1<<32 - 1, Vouched: 1<<64 - 1})
		f.Add(append([]byte{byte(count)}, bytes.Repeat(codec.Encode(&vouch), count)...))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		checkOneEncoding(t, new(AskVouches).Kind(), body)
		var m Vouches
		decodes := codec.Decode(bytes.Clone(body), &m) == nil
		if read := checkOneEncoding(t, m.Kind(), body); read != decodes || read && len(m.List) > MaxVouches {
			t.Fatalf("%d vouches in %d bytes: they decode: %t, and their frame is read: %t", len(m.List), len(body), decodes, read)
		}
	})
}

// FuzzStream covers the framing: Read takes exactly the bytes of one frame.
func FuzzStream(f *testing.F) {
	f.Add(append(append(frameHead(undefinedKind, 1), 0), Encode(&Raft{Message: []byte("x")})...))
	f.Fuzz(func(t *testing.T, input []byte) {
		for stream := bytes.NewReader(input); ; {
			rest := input[len(input)-stream.Len():]
			if _, err := Read(stream); err != nil && !errors.Is(err, ErrUnknownKind) {
				return
			}
			size, n := binary.Uvarint(rest[1:])
			if taken := len(rest) - stream.Len(); taken != 1+n+int(size) {
				t.Fatalf("took %d bytes for a body of %d", taken, size)
			}
		}
	})
}
