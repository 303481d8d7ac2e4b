package main

import (
	"bytes"
	_ "embed"
	"fmt"
	"log"
	"slices"
	"strconv"
	"strings"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	memberCount = 20_000
	// repeatCount is within the number of values that Lua's unpack returns.
	repeatCount = 1000
)

//go:embed commands.txt
var templates string

var longWords = map[string]string{
	"$value":   strings.Repeat("a", rowformat.MaxValueBytes),
	"$pattern": "*" + strings.Repeat("a", rowformat.MaxKeyBytes-2) + "b",
	"$digits":  "0." + strings.Repeat("9", 5000) + "e-4900",
	// $halfway is so close to the middle of two doubles that the conversion needs all its digits.
	"$halfway": "1.00000000000000012685560567909357338805e300",
}

// expandTemplate implements the notation of commands.txt.
func expandTemplate(template string, first int) (arguments [][]byte) {
	appendWords := func(words string, index int) {
		for word := range strings.FieldsSeq(words) {
			if long, isLong := longWords[word]; isLong {
				word = long
			} else {
				word = strings.ReplaceAll(word, "#", strconv.Itoa(index))
			}
			arguments = append(arguments, []byte(word))
		}
	}
	for partIndex, part := range strings.Split(template, "|") {
		for index := range 1 + partIndex%2*(repeatCount-1) {
			appendWords(part, first+index)
		}
	}
	return arguments
}

// buildState returns the keys that commands.txt names.
func buildState() *commandtest.State {
	state := commandtest.NewState()
	runTemplates := func(first int, templates ...string) {
		for _, template := range templates {
			reply, err := runCommands(state, startTime, [][][]byte{expandTemplate(template, first)}, nil)
			if requireNoError(err); reply[0] == '-' {
				log.Fatalf("%s: %s", template, reply)
			}
		}
	}
	runTemplates(1, "SET {k}string $value EX 1000", "SET {k}number 1 EX 1000", "RPUSH {k}longlist $value", "HSET {k}longhash $value $value",
		"SADD {k}longset $value", "ZADD {k}longsorted 1 $value", "XADD {k}longstream 1 f "+longWords["$value"][100:], "XGROUP CREATE {k}longstream g 0",
		"XGROUP CREATE {k}stream g 0 MKSTREAM", "XGROUP CREATE {k}groups g 0 MKSTREAM")
	for first := 1; first < memberCount; first += repeatCount {
		runTemplates(first, "RPUSH {k}list |#|", "HSET {k}hash |# #|", "SADD {k}set |#|", "ZADD {k}sorted |# #|", `ZADD {k}jobs |1 {"jid":#,"class":0,"args":0}|`)
	}
	for index := 1; index <= memberCount; index++ {
		if runTemplates(index, "XADD {k}stream # f v"); index <= repeatCount {
			runTemplates(index, "XGROUP CREATE {k}groups g# 0", "XGROUP CREATECONSUMER {k}groups g c#")
		}
	}
	runTemplates(1, "XREADGROUP GROUP g c STREAMS {k}stream >", "XREADGROUP GROUP g c STREAMS {k}longstream >")
	return state
}

func buildEval(source string, keys, arguments [][]byte) [][][]byte {
	return [][][]byte{slices.Concat([][]byte{[]byte("EVAL"), []byte(source), fmt.Append(nil, len(keys))}, keys, arguments)}
}

// listCommandRequests repeats each template up to the limits: in a script, and in a transaction.
func listCommandRequests() (requests []request) {
	const argumentOverheadBytes = 8
	isCovered := map[string]bool{}
	for line := range strings.Lines(templates) {
		template := strings.TrimSpace(line)
		if template == "" || strings.HasPrefix(template, "//") {
			continue
		}
		isCovered[strings.ToLower(strings.Fields(template)[0])] = true
		requests = append(requests, request{name: "script of " + template, buildCommands: func() [][][]byte {
			return buildEval("while true do redis.pcall(unpack(ARGV)) end", [][]byte{[]byte("{k}")}, expandTemplate(template, 1))
		}}, request{name: "transaction of " + template, buildCommands: func() [][][]byte {
			arguments := expandTemplate(template, 1)
			return slices.Repeat([][][]byte{arguments}, command.MaxRequestBytes/(len(bytes.Join(arguments, nil))+argumentOverheadBytes*len(arguments)))
		}})
	}
	for _, spec := range command.ListSpecs() {
		if spec.IsQueueable() && spec.KeyStep > 0 && !isCovered[spec.Name] && spec.ParseToken == nil && spec.Traits&registry.TraitScript == 0 {
			log.Printf("commands.txt has no template for %q", spec.Name)
		}
	}
	return requests
}

// listRewriteRequests has transactions in which each command changes members all over the pages that earlier ones have written.
func listRewriteRequests() (requests []request) {
	const maxMemberBytes, maxCommandBytes, memberStride = 28, 32, 7919
	for _, batchSize := range []int{1, 30, repeatCount} {
		requests = append(requests, request{name: fmt.Sprintf("rewrites of %d scores", batchSize), buildCommands: func() (commands [][][]byte) {
			for commandIndex := range command.MaxRequestBytes / (maxCommandBytes + batchSize*maxMemberBytes) {
				arguments := expandTemplate("ZADD {k}sorted", 0)
				for index := commandIndex * batchSize; index < (commandIndex+1)*batchSize; index++ {
					arguments = append(arguments, fmt.Append(nil, index*memberStride%(memberCount+1)), fmt.Append(nil, 1+index*memberStride%memberCount))
				}
				commands = append(commands, arguments)
			}
			return commands
		}})
	}
	return append(requests, request{name: "removal of Sidekiq's jobs", buildCommands: func() [][][]byte {
		return [][][]byte{expandTemplate("ZRANGEBYSCORE {k}jobs 1 1", 0), expandTemplate("ZREMRANGEBYSCORE {k}jobs 1 1", 0)}
	}})
}
