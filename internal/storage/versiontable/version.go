package versiontable

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"unsafe"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	versionAlignment = 8
	headerSize       = int(unsafe.Sizeof(version{}))
	// originSize is that of an epoch, a timestamp and an address.
	originSize = 8 + 8 + 4

	existsFlag, originFlag, sharedFlag uint32 = 1 << 31, 1 << 30, 1 << 29
	// replacedFlag is the only part of a version that changes. It saves the cleaner a search of the index.
	replacedFlag  uint32 = 1 << 28
	keyLengthMask        = replacedFlag - 1
)

// version is the header of one state of a row. The key and the value follow it in its segment. A version that Set has
// appended and indexed then has its origin: its position, and the address of the version that it replaced.
// A copy of a stored row has no origin, since no read asks for an earlier position than that of the stored rows.
type version struct {
	keyLengthAndFlags, valueLength uint32
}

func computeVersionSize(keyLength, valueLength int, hasOrigin bool) int {
	size := headerSize + keyLength + valueLength
	if hasOrigin {
		size += originSize
	}
	return (size + versionAlignment - 1) &^ (versionAlignment - 1)
}

// initialize needs computeVersionSize bytes at v.
func (v *version) initialize(key, value []byte, flags uint32) {
	v.keyLengthAndFlags, v.valueLength = uint32(len(key))|flags, uint32(len(value))
	content := v.getBytes(0, len(key)+len(value))
	copy(content[copy(content, key):], value)
}

// getBytes returns length bytes from offset after the header. They are within the version, and so is the pointer of an empty result.
func (v *version) getBytes(offset, length int) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(v)), headerSize+offset+length)[headerSize+offset:]
}

func (v *version) loadWord() uint32  { return atomic.LoadUint32(&v.keyLengthAndFlags) }
func (v *version) markReplaced()     { atomic.OrUint32(&v.keyLengthAndFlags, replacedFlag) }
func (v *version) isReplaced() bool  { return v.loadWord()&replacedFlag != 0 }
func (v *version) exists() bool      { return v.loadWord()&existsFlag != 0 }
func (v *version) hasOrigin() bool   { return v.loadWord()&originFlag != 0 }
func (v *version) isShared() bool    { return v.loadWord()&sharedFlag != 0 }
func (v *version) getKeyLength() int { return int(v.loadWord() & keyLengthMask) }
func (v *version) getKey() []byte    { return v.getBytes(0, v.getKeyLength()) }
func (v *version) getValue() []byte  { return v.getBytes(v.getKeyLength(), int(v.valueLength)) }

func (v *version) getSize() int {
	return computeVersionSize(v.getKeyLength(), int(v.valueLength), v.hasOrigin())
}

func (v *version) getStatus() Status {
	if v.exists() {
		return Present
	}
	return Absent
}

func (v *version) getOriginBytes() *[originSize]byte {
	return (*[originSize]byte)(v.getBytes(v.getKeyLength()+int(v.valueLength), originSize))
}

func (v *version) setOrigin(position order.Position, previous address) {
	origin := v.getOriginBytes()
	binary.LittleEndian.PutUint64(origin[:], uint64(position.Epoch))
	binary.LittleEndian.PutUint64(origin[8:], uint64(position.Timestamp))
	binary.LittleEndian.PutUint32(origin[16:], uint32(previous))
}

func (v *version) getOrigin() (position order.Position, previous address) {
	origin := v.getOriginBytes()
	position.Epoch = order.Epoch(binary.LittleEndian.Uint64(origin[:]))
	position.Timestamp = order.Timestamp(binary.LittleEndian.Uint64(origin[8:]))
	return position, address(binary.LittleEndian.Uint32(origin[16:]))
}

func failInvariant(format string, arguments ...any) {
	panic("versiontable: " + fmt.Sprintf(format, arguments...))
}
