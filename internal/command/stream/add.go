package stream

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

var (
	errIDNotAboveLast = errors.New("ERR The ID specified in XADD is equal or smaller than the target stream top item")
	errIDsExhausted   = errors.New("ERR The stream has exhausted the last possible ID, unable to add more items")
)

// requestedID is the ID argument of XADD: "*", "milliseconds-*" or a whole ID.
type requestedID struct {
	id                           streamID
	hasMilliseconds, hasSequence bool
}

func parseRequestedID(argument []byte) (requestedID, error) {
	if isSymbol(argument, '*') {
		return requestedID{}, nil
	}
	if prefix, isAutomatic := bytes.CutSuffix(argument, []byte("-*")); isAutomatic {
		milliseconds, err := parseIDPart(prefix)
		return requestedID{id: streamID{Milliseconds: milliseconds}, hasMilliseconds: true}, err
	}
	id, err := parseID(argument, 0)
	return requestedID{id, true, true}, err
}

// resolveID returns an ID above lastID. An automatic one never fails because of unixTime.
func (r requestedID) resolveID(lastID streamID, unixTime int64) (streamID, error) {
	id := r.id
	if !r.hasMilliseconds {
		id.Milliseconds = max(uint64(unixTime), lastID.Milliseconds)
	}
	if !r.hasSequence && id.Milliseconds == lastID.Milliseconds {
		id = lastID.GetNext()
	}
	switch {
	case lastID == collection.MaxStreamID:
		return id, errIDsExhausted
	case !lastID.IsBefore(id), r.hasMilliseconds && id.Milliseconds != r.id.Milliseconds:
		return id, errIDNotAboveLast
	}
	return id, nil
}

// runAdd runs XADD key [NOMKSTREAM] [trim options] id field value [field value ...].
func (c *call) runAdd(arguments [][]byte) error {
	var options trimOptions
	var requested requestedID
	words, err := options.parseOptions(arguments[2:], true)
	if err == nil && len(words) > 0 {
		requested, err = parseRequestedID(words[0])
		words = words[1:]
	}
	switch err = cmp.Or(err, options.checkOptions(true)); {
	case err != nil:
		return err
	case len(words) == 0 || len(words)%2 != 0:
		return registry.Refuse(registry.NewArityError("xadd"))
	case requested.hasSequence && requested.id.IsZero():
		return newRefusal("The ID specified in XADD must be greater than 0-0")
	}
	if err := c.openStream(arguments[1]); err != nil {
		return err
	}
	if options.needsStream && !c.stream.Exists() {
		c.reply.WriteConstant(resp.Null)
		return nil
	}
	id, err := requested.resolveID(c.stream.GetHeader().LastID, c.tx.GetUnixTime())
	if entry := (collection.StreamEntry{ID: id, Words: words}); err == nil && c.tx.GetClusterVersion() >= 2 {
		err = c.stream.AppendEntry(entry)
	} else if err == nil {
		err = c.stream.AppendLimitedEntry(entry, rowformat.MaxValueBytes)
	}
	if err == nil {
		c.writeID(id)
		c.addEvent("xadd")
		c.trimStream(&options)
	}
	return err
}

// parseHeader parses "id [ENTRIESADDED count] [MAXDELETEDID id]". The count defaults to collection.Unknown.
func parseHeader(arguments [][]byte) (header collection.StreamHeader, err error) {
	header.AddedCount = collection.Unknown
	header.LastID, err = parseID(arguments[0], 0)
	for options := arguments[1:]; err == nil && len(options) > 0; options = options[2:] {
		switch {
		case len(options) > 1 && registry.IsKeyword(options[0], "entriesadded"):
			if header.AddedCount, err = registry.ParseInteger(options[1]); header.AddedCount < 0 {
				err = newRefusal("entries_added must be positive")
			}
		case len(options) > 1 && registry.IsKeyword(options[0], "maxdeletedid"):
			if header.MaxDeletedID, err = parseID(options[1], 0); err == nil && header.LastID.IsBefore(header.MaxDeletedID) {
				err = newRefusal("The ID specified in XSETID is smaller than the provided max_deleted_entry_id")
			}
		default:
			return header, registry.ErrBadOption
		}
	}
	return header, err
}

// runSetID runs XSETID key id [ENTRIESADDED count] [MAXDELETEDID id].
func (c *call) runSetID(arguments [][]byte) error {
	header, err := parseHeader(arguments[2:])
	if err == nil {
		err = c.openStream(arguments[1])
	}
	if err != nil {
		return err
	}
	previous := c.stream.GetHeader()
	if header.AddedCount == collection.Unknown {
		header.AddedCount = previous.AddedCount
	}
	header.MaxDeletedID = cmp.Or(header.MaxDeletedID, previous.MaxDeletedID)
	switch {
	case !c.stream.Exists():
		return registry.ErrNoSuchKey
	case header.LastID.IsBefore(previous.MaxDeletedID):
		return errors.New("ERR The ID specified in XSETID is smaller than current max_deleted_entry_id")
	case header.LastID.IsBefore(c.stream.GetID(c.stream.GetCount() - 1)):
		return errors.New("ERR The ID specified in XSETID is smaller than the target stream top item")
	case header.AddedCount < int64(c.stream.GetCount()):
		return errors.New("ERR The entries_added specified in XSETID is smaller than the target stream length")
	}
	c.stream.SetHeader(header)
	c.addEvent("xsetid")
	c.reply.WriteConstant(resp.OK)
	return nil
}
