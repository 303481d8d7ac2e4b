package main

import (
	"bytes"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// addWideKeys stores command.MaxTransactionKeys keys of each kind that listWideRequests names. The holds have expired at startTime.
func addWideKeys(state command.State) {
	for index := range command.MaxTransactionKeys {
		commands := [][][]byte{
			expandTemplate("SET {w}string# "+strings.Repeat("1", 4000), index),
			expandTemplate("HSET {w}hash# a "+strings.Repeat("1", 500)+" b "+strings.Repeat("1", 500), index),
			expandTemplate("SET {w}hold# 1 PX 1", index),
		}
		for counterIndex := range rowformat.MaxRefunds {
			commands = append(commands, expandTemplate(fmt.Sprintf("ONEXPIRE {w}hold# {w}counter#:%d 1", counterIndex), index))
		}
		reply, err := runCommands(state, startTime-order.Timestamp(time.Minute), commands, nil)
		if requireNoError(err); bytes.ContainsRune(reply, '-') {
			log.Fatalf("the keys with the index %d: %s", index, reply)
		}
	}
}

// listWideRequests has transactions with one command for each of command.MaxTransactionKeys keys.
func listWideRequests() (requests []request) {
	for _, template := range []string{
		"SET {w}string# a EX 100", "DEL {w}string#", "EXPIRE {w}string# 100", "BITCOUNT {w}string#", "HGETALL {w}hash#", "HSET {w}hash# c 1", "DEL {w}hash#",
		"GET {w}hold#", "SET {w}hold# 1", "XADD {#}absent * f v", "ZADD {#}absent 1 a",
	} {
		requests = append(requests, request{name: "wide transaction of " + template, buildCommands: func() (commands [][][]byte) {
			for index := range command.MaxTransactionKeys {
				commands = append(commands, expandTemplate(template, index))
			}
			return commands
		}})
	}
	return requests
}
