package command

import (
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/integer"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Aliases for the packages that do not import rowformat yet.
//
//nolint:revive // Package rowformat documents them.
type (
	Key         = rowformat.Key
	LengthTable = rowformat.LengthTable
	Refund      = rowformat.Refund
	Row         = rowformat.Row
	RowScanner  = rowformat.RowScanner
	ScanFunc    = rowformat.ScanFunc
)

// Aliases for the packages that do not import rowformat yet.
const (
	JobSlot         = rowformat.JobSlot
	LongValueBytes  = rowformat.LongValueBytes
	MaxKeyBytes     = rowformat.MaxKeyBytes
	MaxValueBytes   = rowformat.MaxValueBytes
	RowCompactToken = rowformat.RowCompactToken
	TokenBoundKey   = rowformat.TokenBoundKey
)

// Aliases for the packages that do not import rowformat yet.
var (
	CheckKeySize         = rowformat.CheckKeySize
	DecodeDroppedBound   = rowformat.DecodeDroppedBound
	DecodeTokenLifetime  = rowformat.DecodeTokenLifetime
	EncodeKey            = rowformat.EncodeKey
	FindJobState         = rowformat.FindJobState
	HasLegacyTokens      = rowformat.HasLegacyTokens
	IsForeignExpiryRow   = rowformat.IsForeignExpiryRow
	ListJobStates        = rowformat.ListJobStates
	NewJobRow            = rowformat.NewJobRow
	NewSweepPauseRow     = rowformat.NewSweepPauseRow
	OmitDroppedTokens    = rowformat.OmitDroppedTokens
	OmitSupersededTokens = rowformat.OmitSupersededTokens
	ScanRows             = rowformat.ScanRows
	SelectRecords        = rowformat.SelectRecords
)

// GetSlot calls slotmap.GetSlot.
func GetSlot(key []byte) uint16 { return slotmap.GetSlot(key) }

// ParseInteger calls integer.ParseCanonical.
func ParseInteger(text []byte) (int64, bool) { return integer.ParseCanonical(text) }
