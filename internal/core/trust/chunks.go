package trust

import (
	"crypto/sha256"
	"crypto/sha512"
	"slices"

	"meshlock/internal/core/codec"
)

// ChunkSize is the size of the pieces in which a large object can be fetched and verified.
const ChunkSize = 8 << 10

// ObjectHash names bytes that may be large. An object of one chunk has its SHA-256. A larger one has the
// hash of the list of its chunks' hashes, so a node that has checked the list can check each chunk as it arrives.
func ObjectHash(data []byte) Hash {
	if len(data) <= ChunkSize {
		return sha256.Sum256(data)
	}
	var hashes []Hash
	for chunk := range slices.Chunk(data, ChunkSize) {
		hashes = append(hashes, sha256.Sum256(chunk))
	}
	return HashOfChunks(hashes)
}

// HashOfChunks returns the ObjectHash of the bytes whose chunks have some SHA-256 hashes.
func HashOfChunks(hashes []Hash) Hash {
	if len(hashes) == 1 {
		return hashes[0]
	}
	list := label(nil, "chunks")
	for i := range hashes {
		list = codec.Append(list, &hashes[i])
	}
	// Another hash function keeps the list itself from passing for an object of one chunk.
	return sha512.Sum512_256(list)
}
