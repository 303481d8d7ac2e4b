package registry

import (
	"errors"
	"strconv"

	"github.com/vurelia/onetrip/internal/command/collection"
)

const (
	defaultMemberScanCount, maxMemberScanCount = 10, 10_000
	// matchStepsPerByte steps of MatchPattern's worst case count as one byte for ChargeBytes.
	matchStepsPerByte = 4
)

// MemberScan is one step of HSCAN, SSCAN or ZSCAN.
type MemberScan struct {
	Cursor      uint64
	Count       int
	OmitsValues bool

	tx         Transaction
	pattern    []byte
	hasPattern bool
	elements   [][]byte
	err        error
}

type scannable interface {
	GetCount() int
	GetPageCount() int
}

// StartMemberScan opens the collection of "key cursor [MATCH pattern] [COUNT count] [NOVALUES]".
// As in Redis, an absent key makes any options valid, and a small collection takes one step.
func StartMemberScan[C scannable](tx Transaction, open func(Transaction, []byte) (C, error), arguments [][]byte) (opened C, scan *MemberScan, err error) {
	scan = &MemberScan{tx: tx, Count: defaultMemberScanCount}
	if scan.Cursor, err = strconv.ParseUint(string(arguments[2]), 10, 64); err != nil {
		return opened, nil, Refuse(errors.New("ERR invalid cursor"))
	}
	if opened, err = open(tx, arguments[1]); err != nil || opened.GetCount() == 0 {
		return opened, scan, err
	}
	_, isHash := any(opened).(*collection.Hash)
	if err = scan.parseOptions(arguments[3:], isHash); opened.GetPageCount() == 0 {
		scan.Count = maxMemberScanCount
	}
	return opened, scan, err
}

func (s *MemberScan) parseOptions(options [][]byte, isHash bool) error {
	for ; len(options) > 0; options = options[1:] {
		switch {
		case IsKeyword(options[0], "novalues"):
			if s.OmitsValues = true; !isHash {
				return Refuse(errors.New("ERR NOVALUES option can only be used in HSCAN"))
			}
		case IsKeyword(options[0], "match") && len(options) > 1:
			s.pattern, s.hasPattern, options = options[1], true, options[1:]
		case IsKeyword(options[0], "count") && len(options) > 1:
			count, err := ParseInteger(options[1])
			if err != nil {
				return err
			} else if count < 1 {
				return ErrBadOption
			}
			s.Count, options = int(min(count, maxMemberScanCount)), options[1:]
		default:
			return ErrBadOption
		}
	}
	return nil
}

// AddMember adds member to the reply if it matches the pattern, and reports whether it does.
func (s *MemberScan) AddMember(member []byte) (isMatch bool) {
	if s.hasPattern && s.err == nil {
		s.err = s.tx.ChargeBytes(len(s.pattern) * (len(member) + 1) / matchStepsPerByte)
	}
	if isMatch = s.err == nil && (!s.hasPattern || MatchPattern(s.pattern, member)); isMatch {
		s.elements = append(s.elements, member)
	}
	return isMatch
}

// AddValue adds the value or score of the latest member.
func (s *MemberScan) AddValue(value []byte) { s.elements = append(s.elements, value) }

// WriteReply takes the results of the collection's scan method.
func (s *MemberScan) WriteReply(nextCursor uint64, scanErr error) error {
	if scanErr != nil {
		return scanErr
	}
	reply := s.tx.GetReply()
	reply.WriteArrayHeader(2)
	reply.WriteBulk(strconv.AppendUint(nil, nextCursor, 10))
	reply.WriteArrayHeader(len(s.elements))
	for _, element := range s.elements {
		reply.WriteBulk(element)
	}
	return s.err
}
