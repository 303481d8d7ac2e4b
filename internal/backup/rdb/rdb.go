// Package rdb decodes the snapshot that Redis 7.0 to 8.8, or Valkey, sends to a replica.
package rdb

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The highest versions of the format that Decode knows.
const (
	maxRedisVersion  = 14
	maxValkeyVersion = 80
)

// The bytes that start a record other than a key.
const (
	opcodeSlotInfo     = 244
	opcodeFunction     = 245
	opcodeModuleData   = 247
	opcodeIdleTime     = 248
	opcodeFrequency    = 249
	opcodeAuxiliary    = 250
	opcodeDatabaseSize = 251
	opcodeDeadline     = 252
	opcodeDatabase     = 254
	opcodeEnd          = 255
)

// Entry is a key of a snapshot. The value of a collection is a collection.MemberList.
type Entry struct {
	rowformat.Key
	Database int
	// Rejection, unless nil, is the reason why Onetrip cannot store the key.
	Rejection error
}

// Decode passes each key to visit, which may keep it, and consumes exactly the snapshot's bytes. It returns the
// database that is selected at the start of the replication stream.
func Decode(input *bufio.Reader, visit func(Entry) error) (streamDatabase int, _ error) {
	d := &decoder{input: input}
	d.checkHeader()
	for entry := (Entry{}); d.err == nil; {
		switch opcode := d.readByte(); opcode {
		case opcodeSlotInfo:
			d.skipLengths(3)
		case opcodeDatabaseSize:
			d.skipLengths(2)
		case opcodeIdleTime:
			d.skipLengths(1)
		case opcodeFrequency:
			d.readByte()
		case opcodeAuxiliary:
			if name, value := d.readString(), d.readString(); string(name) == "repl-stream-db" {
				streamDatabase = int(d.parseInteger(value))
			}
		case opcodeDeadline:
			entry.DeadlineMilliseconds = max(d.readTime(), 1)
		case opcodeDatabase:
			entry.Database = int(d.readLength())
		case opcodeFunction:
			d.failDecoding(errors.New("it has a function library, and Onetrip lacks FUNCTION; call scripts with EVAL instead, and run FUNCTION FLUSH"))
		case opcodeModuleData:
			d.skipModuleData()
		case opcodeEnd:
			computed := d.checksum
			if stored := binary.LittleEndian.Uint64(d.readFixed(8)); stored != 0 && stored != computed { // rdbchecksum no writes 0.
				d.failDecoding(fmt.Errorf("its checksum is %#x, expected %#x", stored, computed))
			}
			return streamDatabase, d.err
		default:
			entry.Name = d.readString()
			if d.readValue(opcode, &entry); d.err != nil {
				return 0, fmt.Errorf("key %.256q: %w", entry.Name, d.err)
			}
			d.err, entry = visit(entry), Entry{Database: entry.Database}
		}
	}
	return 0, d.err
}

func (d *decoder) checkHeader() {
	header := string(d.readFixed(len("REDIS0014")))
	digits, isRedis := strings.CutPrefix(header, "REDIS")
	maxVersion := maxRedisVersion
	if !isRedis {
		digits, maxVersion = strings.TrimPrefix(header, "VALKEY"), maxValkeyVersion
	}
	if version, err := strconv.Atoi(digits); err != nil || version > maxVersion {
		d.failDecoding(fmt.Errorf("its snapshot has the header %q; this binary reads up to REDIS%04d and VALKEY%03d", header, maxRedisVersion, maxValkeyVersion))
	}
	d.isValkey = !isRedis
}

// skipModuleData skips the module's ID, and its typed fields. The first field says when Redis loads them.
func (d *decoder) skipModuleData() {
	const fieldEnd, fieldSigned, fieldUnsigned, fieldFloat, fieldDouble, fieldString = 0, 1, 2, 3, 4, 5
	for d.skipLengths(1); d.err == nil; {
		switch fieldType := d.readLength(); fieldType {
		case fieldEnd:
			return
		case fieldSigned, fieldUnsigned:
			d.skipLengths(1)
		case fieldFloat:
			d.readFixed(4)
		case fieldDouble:
			d.readFixed(8)
		case fieldString:
			d.readString()
		default:
			d.failDecoding(fmt.Errorf("a module's field has the unknown type %d", fieldType))
		}
	}
}
