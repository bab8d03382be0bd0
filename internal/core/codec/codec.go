// Package codec is the one byte encoding of everything that meshlock signs,
// hashes, stores or sends.
//
// A type lists its fields once, in a Code method, and that method both writes
// and reads them. Integers are shortest-form varints, and every string and
// list has a stated limit. So each value has exactly one encoding, and
// decoding allocates no more than a small multiple of its input.
//
// A value is its fields in order, with no tags:
//
//	integer         unsigned LEB128, in its shortest form
//	flag            the integer 0 or 1
//	fixed bytes     as they are: a hash, a key or a signature
//	bytes, string   the length as an integer, then the bytes
//	address         the IP address as bytes (0, 4 or 16), then the port as an integer
//	list            the count as an integer, then each element
//	optional        a flag, then the value if the flag is 1
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// A Value passes its fields to a Coder in a fixed order.
type Value interface{ Code(c *Coder) }

// A Coder either appends fields to a buffer or fills them from one.
// After its first error it does nothing.
type Coder struct {
	buf      []byte
	decoding bool
	err      error
}

// Encode returns the encoding of v. It never changes v.
func Encode(v Value) []byte { return Append(make([]byte, 0, 256), v) }

// Append appends the encoding of v to buf.
func Append(buf []byte, v Value) []byte {
	return run(Coder{buf: buf}, v).buf
}

// A Coder that is passed to an interface's method would be garbage after each use.
var coders = sync.Pool{New: func() any { return new(Coder) }}

// run passes v through a coder, and returns the coder as that leaves it.
func run(start Coder, v Value) (end Coder) {
	c := coders.Get().(*Coder)
	*c = start
	v.Code(c)
	end, *c = *c, Coder{}
	coders.Put(c)
	return end
}

// Decode fills v from all of data. Byte strings in v share data's memory.
func Decode(data []byte, v Value) error {
	c := run(Coder{buf: data, decoding: true}, v)
	if c.err == nil && len(c.buf) > 0 {
		c.Reject("%d trailing bytes", len(c.buf))
	}
	return c.err
}

// Func makes a Value of a function, for a run of fields that has no type.
type Func func(c *Coder)

// Code calls f.
func (f Func) Code(c *Coder) { f(c) }

// Decoding reports whether c fills fields, for a value that has more to do in one direction.
func (c *Coder) Decoding() bool { return c.decoding }

// AtEnd reports whether a decoding has used all its input. It is for a last field that may be left out.
func (c *Coder) AtEnd() bool { return c.decoding && len(c.buf) == 0 }

// Reject fails a decoding. It has no effect on an encoding.
func (c *Coder) Reject(format string, args ...any) {
	if c.decoding && c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
		c.buf = nil
	}
}

func (c *Coder) take(n int) []byte {
	if n > len(c.buf) {
		c.Reject("truncated")
		return nil
	}
	taken := c.buf[:n:n]
	c.buf = c.buf[n:]
	return taken
}

// Uint codes an unsigned integer.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, v *T) {
	if !c.decoding {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	x, n := binary.Uvarint(c.buf)
	switch {
	case n == 0:
		c.Reject("truncated")
	case n < 0 || uint64(T(x)) != x:
		c.Reject("integer out of range")
	case n > 1 && c.buf[n-1] == 0:
		c.Reject("integer not in its shortest form")
	default:
		*v, c.buf = T(x), c.buf[n:]
	}
}

// Bool codes a flag.
func (c *Coder) Bool(v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	Uint(c, &b)
	if b > 1 {
		c.Reject("flag is %d", b)
	}
	if c.decoding {
		*v = b == 1
	}
}

// Fixed codes bytes whose length both sides know, such as a hash.
func (c *Coder) Fixed(v []byte) {
	if c.decoding {
		copy(v, c.take(len(v)))
	} else {
		c.buf = append(c.buf, v...)
	}
}

// length codes a count of things that each take at least one byte.
func (c *Coder) length(have, limit int) int {
	n := uint64(have)
	Uint(c, &n)
	if !c.decoding {
		return have
	}
	if n > uint64(limit) {
		c.Reject("length %d is over the limit of %d", n, limit)
	} else if n > uint64(len(c.buf)) {
		c.Reject("truncated")
	}
	if c.err != nil {
		return 0
	}
	return int(n)
}

// Bytes codes a byte string of at most limit bytes.
func (c *Coder) Bytes(v *[]byte, limit int) {
	n := c.length(len(*v), limit)
	switch {
	case !c.decoding:
		if n > cap(c.buf)-len(c.buf) {
			c.buf = slices.Grow(c.buf, n+len(c.buf)) // append would grow a large buffer by only a quarter
		}
		c.buf = append(c.buf, *v...)
	case n == 0:
		*v = nil
	default:
		*v = c.take(n)
	}
}

// String codes a string of at most limit bytes.
func (c *Coder) String(v *string, limit int) {
	n := c.length(len(*v), limit)
	if c.decoding {
		*v = string(c.take(n))
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// Address codes an IP address, without its zone, and a port. It may be unset.
func (c *Coder) Address(v *netip.AddrPort) {
	ip, port := v.Addr().AsSlice(), v.Port()
	c.Bytes(&ip, 16)
	Uint(c, &port)
	if c.decoding {
		addr, ok := netip.AddrFromSlice(ip)
		if !ok && len(ip) > 0 {
			c.Reject("IP address of %d bytes", len(ip))
		}
		*v = netip.AddrPortFrom(addr, port)
	}
}

// ListOf codes at most limit elements, each with code.
func ListOf[T any](c *Coder, v *[]T, limit int, code func(*Coder, *T)) {
	n := c.length(len(*v), limit)
	if !c.decoding {
		for i := range *v {
			code(c, &(*v)[i])
		}
		return
	}
	*v = nil
	var zero T
	for i := 0; i < n && c.err == nil; i++ {
		// The count is only a claim. Append's own small steps would leave four times a long list as garbage.
		if i == cap(*v) {
			*v = append(make([]T, 0, min(n, max(16, 4*i))), *v...)
		}
		*v = append(*v, zero)
		code(c, &(*v)[i])
	}
}

// Pointer is a *T that is a Value.
type Pointer[T any] interface {
	*T
	Value
}

// List codes at most limit Values.
func List[T any, P Pointer[T]](c *Coder, v *[]T, limit int) {
	ListOf(c, v, limit, func(c *Coder, element *T) { P(element).Code(c) })
}

// Optional codes a Value that may be nil.
func Optional[T any, P Pointer[T]](c *Coder, v **T) {
	present := *v != nil
	c.Bool(&present)
	if c.decoding {
		*v = nil
		if present {
			*v = new(T)
		}
	}
	if present {
		P(*v).Code(c)
	}
}
