package rowformat

import "github.com/vurelia/onetrip/internal/platform/codec"

// maxEarlierReplyBytes bounds the reply of each of TokenRecord.EarlierRecords, so that no user can fill the row of another's token.
const maxEarlierReplyBytes = 16 << 10

const replyOmitted = "-ERR the write with this token has run, but its reply was dropped when another user's write used the token\r\n"

// IsScoped reports whether the record has a scope or earlier records, which needs cluster version 2.
func (r *TokenRecord) IsScoped() bool { return len(r.OwnerPatterns)+len(r.EarlierRecords) > 0 }

// ListRecords returns the earlier records, oldest first, and then r without them.
func (r *TokenRecord) ListRecords() []TokenRecord {
	records := make([]TokenRecord, len(r.EarlierRecords), len(r.EarlierRecords)+1)
	for index, encoded := range r.EarlierRecords {
		SerializeTokenRecord(codec.NewDecoder(encoded), &records[index])
	}
	last := *r
	last.EarlierRecords = nil
	return append(records, last)
}

// LimitEarlierReply replaces a reply that EncodeRecords would not keep.
func (r *TokenRecord) LimitEarlierReply() {
	if len(r.Reply) > maxEarlierReplyBytes {
		r.Reply = []byte(replyOmitted)
	}
}

// EncodeRecords returns the EarlierRecords of the record that follows r, whose reply must not be packed.
func (r *TokenRecord) EncodeRecords() (encoded [][]byte) {
	for _, record := range r.ListRecords() {
		encoder := codec.NewEncoder(nil)
		record.LimitEarlierReply()
		SerializeTokenRecord(encoder, &record)
		encoded = append(encoded, encoder.GetBytes())
	}
	return encoded
}
