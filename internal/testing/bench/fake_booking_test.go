package bench

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// fakeBookingStore adds transactions, tokens, deadlines and refunds to a fakeCluster.
type fakeBookingStore struct {
	*fakeCluster
	tokens   map[string]string // recorded replies, or "" for an aborted token
	expiries map[string]*fakeExpiry
	// defect, if set, sees each command, also inside EXEC. It may change arguments or return the reply.
	defect func(store *fakeBookingStore, arguments []string) (reply string)
}

type fakeExpiry struct {
	timer   *time.Timer
	refunds [][]string // counter and amount
}

func newFakeBookingStore(cluster *fakeCluster) *fakeBookingStore {
	store := &fakeBookingStore{fakeCluster: cluster, tokens: map[string]string{}, expiries: map[string]*fakeExpiry{}}
	cluster.intercept = store.runCommand
	return store
}

func parseInteger(text string) int {
	value, _ := strconv.Atoi(text) // An absent counter is 0.
	return value
}

func (s *fakeBookingStore) runCommand(arguments []string) string {
	if s.defect != nil {
		if reply := s.defect(s, arguments); reply != "" {
			return reply
		}
	}
	return s.runCorrectCommand(arguments)
}

func (s *fakeBookingStore) runCorrectCommand(arguments []string) string {
	switch name, key := arguments[0], arguments[1]; name {
	case "EXEC":
		return s.runTransaction(arguments[1:])
	case "RESOLVE":
		reply := s.tokens[arguments[2]]
		if s.tokens[arguments[2]] = reply; reply == "" || reply[0] == '-' {
			return "*1\r\n$7\r\naborted\r\n"
		}
		return "*2\r\n$9\r\ncommitted\r\n" + reply
	case "CHECK":
		if !s.evaluateCheck(key, arguments[2], arguments[len(arguments)-1]) {
			return resp.Null
		}
	case "TOKEN":
	case "INCRBY", "DECRBY":
		amount := parseInteger(arguments[2])
		if name == "DECRBY" {
			amount = -amount
		}
		s.values[key] = strconv.Itoa(parseInteger(s.values[key]) + amount)
		return ":" + s.values[key] + "\r\n"
	case "SET":
		if s.cancelExpiry(key); len(arguments) < 5 {
			return s.executeLocked(arguments)
		}
		s.values[key] = arguments[2]
		s.startExpiry(key, arguments[4], nil)
	case "PEXPIRE":
		s.startExpiry(key, arguments[2], s.cancelExpiry(key))
		return ":1\r\n"
	case "ONEXPIRE":
		s.expiries[key].refunds = append(s.expiries[key].refunds, arguments[2:])
	case "MSETNX":
		if s.values[key] != "" {
			return ":0\r\n"
		}
		s.executeLocked(append([]string{"MSET"}, arguments[1:]...))
		return ":1\r\n"
	case "STALEGET":
		return s.executeLocked(append([]string{"MGET"}, arguments[1:]...))
	case "DEL":
		keyCount := len(s.values)
		for _, key := range arguments[1:] {
			s.cancelExpiry(key)
			delete(s.values, key)
		}
		return fmt.Sprintf(":%d\r\n", keyCount-len(s.values))
	default:
		return s.executeLocked(arguments)
	}
	return resp.OK
}

func (s *fakeBookingStore) evaluateCheck(key, condition, operand string) bool {
	switch value, exists := s.values[key]; condition {
	case "EXISTS", "ABSENT":
		return exists == (condition == "EXISTS")
	case "EQ", "NE":
		return (value == operand) == (condition == "EQ")
	case "GE":
		return parseInteger(value) >= parseInteger(operand)
	default:
		return parseInteger(value) <= parseInteger(operand)
	}
}

func (s *fakeBookingStore) runOnce(token string, write func() string) string {
	if reply, exists := s.tokens[token]; exists && reply == "" {
		return "-ABORTED\r\n"
	} else if exists {
		return reply
	}
	reply := write()
	if token != "" {
		s.tokens[token] = reply
	}
	return reply
}

func (s *fakeBookingStore) runTransaction(words []string) string {
	var commands [][]string
	var token string
	for len(words) > 0 {
		if words[0] == "TOKEN" {
			token = words[2]
		}
		end := slices.Index(words, commandSeparator)
		commands, words = append(commands, words[:end]), words[end+1:]
	}
	return s.runOnce(token, func() string {
		for index, arguments := range commands {
			if arguments[0] == "CHECK" && s.runCommand(arguments) != resp.OK {
				return fmt.Sprintf("-CHECKFAILED %d %s\r\n", index, arguments[1])
			}
		}
		reply := resp.AppendArrayHeader(nil, len(commands))
		for _, arguments := range commands {
			if arguments[0] == "CHECK" {
				reply = append(reply, resp.OK...)
			} else {
				reply = append(reply, s.runCommand(arguments)...)
			}
		}
		return string(reply)
	})
}

func (s *fakeBookingStore) startExpiry(key, milliseconds string, refunds [][]string) {
	expiry := &fakeExpiry{refunds: refunds}
	s.expiries[key] = expiry
	expiry.timer = time.AfterFunc(time.Duration(parseInteger(milliseconds))*time.Millisecond, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.expiries[key] == expiry {
			delete(s.values, key)
			for _, refund := range s.cancelExpiry(key) {
				s.runCommand([]string{"INCRBY", refund[0], refund[1], "refund"})
			}
		}
	})
}

func (s *fakeBookingStore) cancelExpiry(key string) (refunds [][]string) {
	expiry := s.expiries[key]
	if expiry == nil {
		return nil
	}
	expiry.timer.Stop()
	delete(s.expiries, key)
	return expiry.refunds
}
