package backup

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// jsonMember is an element of a jsonLine's members. Only that of a hash has a value, and only that of a sorted set a score.
type jsonMember struct {
	Member       *string `json:"member"`
	MemberBase64 []byte  `json:"member_base64"`
	Value        *string `json:"value"`
	ValueBase64  []byte  `json:"value_base64"`
	// Score is a number or a string, since JSON has no infinity.
	Score jsontext.Value `json:"score"`
}

// appendMembers appends the fields of a collection's jsonLine that replace its value.
func appendMembers(buffer []byte, key rowformat.Key) []byte {
	if key.Type == rowformat.TypeStream {
		return appendStream(buffer, key.Value)
	}
	separator := `"type":"` + key.Type.String() + `","members":[{`
	for member := range collection.MemberList(key.Value).IterateMembers {
		buffer, separator = appendBytesField(append(buffer, separator...), "member", member.Name), "},{"
		if key.Type == rowformat.TypeHash {
			buffer = appendBytesField(append(buffer, ','), "value", member.Value)
		}
		if key.Type == rowformat.TypeSortedSet {
			buffer = appendScore(append(buffer, `,"score":`...), member.GetScore())
		}
	}
	return append(buffer, "}]"...)
}

func appendScore(buffer []byte, score float64) []byte {
	if math.IsInf(score, 0) {
		return fmt.Appendf(buffer, `"%v"`, score)
	}
	return append(buffer, jsontext.Float(score).String()...)
}

// parseContent returns the type of a line, and its string or its collection.MemberList.
func (l *jsonLine) parseContent() (valueType rowformat.ValueType, content []byte, err error) {
	if l.Type != nil {
		valueType = rowformat.ParseValueType(*l.Type)
	}
	switch {
	case valueType == rowformat.TypeCount:
		return 0, nil, fmt.Errorf("type is %.64q; expected string, list, hash, set, zset or stream", *l.Type)
	case valueType == rowformat.TypeStream || l.Stream != nil:
		content, err = l.parseStream(valueType)
		return valueType, content, err
	case valueType == rowformat.TypeString && l.Members == nil:
		content, err = selectBytesField("value", l.Value, l.ValueBase64)
		return valueType, content, err
	case valueType == rowformat.TypeString || len(l.Members) == 0 || l.Value != nil || l.ValueBase64 != nil:
		return 0, nil, errors.New(`a collection needs "type" and at least one element in "members", and has no "value"`)
	}
	members := make([]collection.Member, len(l.Members))
	for index := range members {
		if members[index], err = l.Members[index].parseMember(valueType); err != nil {
			return 0, nil, fmt.Errorf("members[%d]: %w", index, err)
		}
	}
	return valueType, collection.EncodeMembers(valueType, members), collection.CheckMemberSizes(members)
}

func (m *jsonMember) parseMember(valueType rowformat.ValueType) (member collection.Member, err error) {
	member.Name, err = selectBytesField("member", m.Member, m.MemberBase64)
	switch hasScore := len(m.Score) > 0 && m.Score.Kind() != 'n'; {
	case err != nil:
	case hasScore != (valueType == rowformat.TypeSortedSet):
		err = errors.New(`each member of a zset needs "score", and no other has it`)
	case valueType == rowformat.TypeHash:
		member.Value, err = selectBytesField("value", m.Value, m.ValueBase64)
	case m.Value != nil || m.ValueBase64 != nil:
		err = errors.New(`only a member of a hash has "value"`)
	case hasScore:
		return parseScoredMember(member.Name, strings.Trim(string(m.Score), `"`))
	}
	return member, err
}

func parseScoredMember(name []byte, scoreText string) (collection.Member, error) {
	score, err := strconv.ParseFloat(scoreText, 64)
	if err != nil || math.IsNaN(score) {
		return collection.Member{}, fmt.Errorf("score %.64q is not a number", scoreText)
	}
	return collection.NewScoredMember(name, score), nil
}
