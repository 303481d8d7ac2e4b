package rowformat

import (
	"bytes"
	"encoding/binary"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// scriptTimePrefix starts a stored watch marker that has Record.ScriptTime before the marker itself. It is a varint that no
// encoder writes, so no marker starts with it. A restore drops the time with the marker, in every release.
const scriptTimePrefix = "\x80\x00"

const scriptTimeBytes = len(scriptTimePrefix) + 8

func (r *Record) hasMarkerField() bool { return r.WatchMarker != nil || r.ScriptTime != 0 }

// serializeMarkerField serializes WatchMarker and ScriptTime.
func serializeMarkerField(c *codec.Coder, r *Record) {
	if !c.IsDecoding() {
		field := r.WatchMarker
		if r.ScriptTime != 0 {
			field = append(binary.LittleEndian.AppendUint64([]byte(scriptTimePrefix), uint64(r.ScriptTime)), field...)
		}
		codec.Bytes(c, &field)
		return
	}
	if codec.Bytes(c, &r.WatchMarker); len(r.WatchMarker) < scriptTimeBytes || !bytes.HasPrefix(r.WatchMarker, []byte(scriptTimePrefix)) {
		return
	}
	r.ScriptTime = int64(binary.LittleEndian.Uint64(r.WatchMarker[len(scriptTimePrefix):]))
	if r.WatchMarker = r.WatchMarker[scriptTimeBytes:]; len(r.WatchMarker) == 0 {
		r.WatchMarker = nil
	}
}
