package roster

import (
	"encoding/binary"
	"slices"

	"meshlock/internal/core/codec"
)

const (
	// MaxTags is the most tags that one machine can have, and TagNumbers is above the number of every tag.
	MaxTags    = 16
	TagNumbers = 1<<tagBits - 1
	tagBytes   = 2
)

// Tags is a set of tag numbers, held as in a page: each number plus one, in two bytes, in rising order.
type Tags string

// NewTags returns the set of some numbers, each below TagNumbers.
func NewTags(numbers ...uint16) Tags {
	var packed []byte
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		packed = binary.BigEndian.AppendUint16(packed, number+1)
	}
	return readTags(packed)
}

// Code implements codec.Value for the tags of one machine.
func (t *Tags) Code(c *codec.Coder) {
	if c.String((*string)(t), MaxTags*tagBytes); c.Decoding() && !t.Valid() {
		c.Reject("malformed tags")
	}
}

// Valid reports whether one machine can have the tags.
func (t Tags) Valid() bool {
	numbers := t.Numbers()
	return len(numbers) <= MaxTags && NewTags(numbers...) == t && (t == "" || numbers[len(numbers)-1] < TagNumbers)
}

// Numbers returns the tags in rising order.
func (t Tags) Numbers() (numbers []uint16) {
	for ; len(t) >= tagBytes; t = t[tagBytes:] {
		numbers = append(numbers, t.first())
	}
	return numbers
}

func (t Tags) first() uint16 { return (uint16(t[0])<<8 | uint16(t[1])) - 1 }

// Has reports whether a tag is in the set.
func (t Tags) Has(number uint16) bool {
	for ; len(t) >= tagBytes; t = t[tagBytes:] {
		if t.first() == number {
			return true
		}
	}
	return false
}

// Contains reports whether the set has every tag of another.
func (t Tags) Contains(other Tags) bool {
	for ; len(other) >= tagBytes; other = other[tagBytes:] {
		if !t.Has(other.first()) {
			return false
		}
	}
	return true
}

// With returns the tags of either set.
func (t Tags) With(other Tags) Tags { return NewTags(append(t.Numbers(), other.Numbers()...)...) }

// Without returns the tags that another set lacks.
func (t Tags) Without(other Tags) Tags { return NewTags(slices.DeleteFunc(t.Numbers(), other.Has)...) }

func readTags(padded []byte) Tags {
	end := 0
	for end+tagBytes <= len(padded) && binary.BigEndian.Uint16(padded[end:]) != 0 {
		end += tagBytes
	}
	return Tags(padded[:end])
}
