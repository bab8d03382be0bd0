package codec_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"net/netip"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"meshlock/internal/core/codec"
)

// sample has a field of every kind.
type sample struct {
	Small   uint8
	Large   uint64
	Flag    bool
	Hash    [2]byte
	Data    []byte
	Text    string
	Address netip.AddrPort
	Items   []item
	Extra   *item
}

type item struct{ Number uint16 }

func (i *item) Code(c *codec.Coder) { codec.Uint(c, &i.Number) }

func (s *sample) Code(c *codec.Coder) {
	codec.Uint(c, &s.Small)
	codec.Uint(c, &s.Large)
	c.Bool(&s.Flag)
	c.Fixed(s.Hash[:])
	c.Bytes(&s.Data, 8)
	c.String(&s.Text, 8)
	c.Address(&s.Address)
	codec.List(c, &s.Items, 40)
	codec.Optional(c, &s.Extra)
}

var example = sample{
	Small: 200, Large: 300, Flag: true, Hash: [2]byte{0xab, 0xcd}, Data: []byte{9}, Text: "hi",
	Address: netip.MustParseAddrPort("10.0.0.1:7"), Items: []item{{1}, {2}}, Extra: &item{3},
}

func fromHex(t *testing.T, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestFrozenEncoding(t *testing.T) {
	want := fromHex(t, "c801 ac02 01 abcd 0109 026869 040a00000107 020102 0103")
	if got := codec.Encode(&example); !bytes.Equal(got, want) {
		t.Fatalf("got %x, want %x", got, want)
	}
}

func TestRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.SampledFrom([]int{0, 4, 16}).Draw(t, "address size")
		ip, _ := netip.AddrFromSlice(rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "ip"))
		want := sample{
			Small:   rapid.Uint8().Draw(t, "small"),
			Large:   rapid.Uint64().Draw(t, "large"),
			Flag:    rapid.Bool().Draw(t, "flag"),
			Data:    rapid.SliceOfN(rapid.Byte(), 1, 8).Draw(t, "data"),
			Text:    rapid.StringN(0, 8, 8).Draw(t, "text"),
			Address: netip.AddrPortFrom(ip, rapid.Uint16().Draw(t, "port")),
			Items:   rapid.SliceOfN(rapid.Make[item](), 1, 40).Draw(t, "items"),
			Extra:   rapid.Ptr(rapid.Make[item](), true).Draw(t, "extra"),
		}
		got := sample{Items: []item{{99}}, Extra: &item{99}} // nothing of these may remain
		if err := codec.Decode(codec.Encode(&want), &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v; want %+v", got, err, want)
		}
	})
}

func TestRejections(t *testing.T) {
	for cause, input := range map[string]string{
		"shortest form":          "8000 00 00 0000 00 00 0000 00 00",
		"out of range":           "8002 00 00 0000 00 00 0000 00 00",
		"integer out of range":   "00 ffffffffffffffffff02 00 0000 00 00 0000 00 00",
		"flag is 2":              "00 00 02 0000 00 00 0000 00 00",
		"9 is over the limit":    "00 00 00 0000 09010203040506070809 00 0000 00 00",
		"41 is over the limit":   "00 00 00 0000 00 00 0000 29 00",
		"IP address of 3 bytes":  "00 00 00 0000 00 00 0301020300 00 00",
		"1 trailing bytes":       "00 00 00 0000 00 00 0000 00 00 00",
		"encoding: truncated":    "00 00 00 0000 00 00 0000 05 00",
		"malformed encoding: tr": "",
	} {
		err := codec.Decode(fromHex(t, input), new(sample))
		if !errors.Is(err, codec.ErrMalformed) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want %q", input, err, cause)
		}
	}
}

func TestEveryTruncationIsRefused(t *testing.T) {
	whole := codec.Encode(&example)
	for n := range whole {
		if err := codec.Decode(whole[:n], new(sample)); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%d of %d bytes: got %v", n, len(whole), err)
		}
	}
}

func TestAppendingToDecodedBytesSparesTheInput(t *testing.T) {
	input := codec.Encode(&example)
	var got sample
	if err := codec.Decode(input, &got); err != nil {
		t.Fatal(err)
	}
	got.Data = append(got.Data, 0xff)
	if !bytes.Equal(input, codec.Encode(&example)) {
		t.Fatal("the input changed")
	}
}

func TestAClaimedCountAllocatesLittle(t *testing.T) {
	input := append(fromHex(t, "808040"), bytes.Repeat([]byte{0xff}, 1<<20)...) // a million, none valid
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var list []sample
	err := codec.Decode(input, codec.Func(func(c *codec.Coder) { codec.List(c, &list, 1<<20) }))
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > 1<<20 {
		t.Fatalf("allocated %d bytes and got %v", spent, err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(codec.Encode(&example))
	f.Add(codec.Encode(&sample{}))
	f.Fuzz(func(t *testing.T, input []byte) {
		var decoded sample
		if err := codec.Decode(input, &decoded); err != nil {
			if !errors.Is(err, codec.ErrMalformed) {
				t.Fatalf("unclassified error: %v", err)
			}
		} else if again := codec.Encode(&decoded); !bytes.Equal(again, input) {
			t.Fatalf("%x was accepted, but encodes as %x", input, again)
		}
	})
}
