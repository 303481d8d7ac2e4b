package command_test

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// frozenState discards writes, so that every iteration does the same work and only the executor allocates.
type frozenState struct{ *commandtest.State }

func (frozenState) Set(_, _ []byte) {}
func (frozenState) Delete([]byte)   {}

var benchmarkCases = []struct{ name, line string }{
	{"GET", "GET {e}record"},
	{"SET", "SET {e}record " + strings.Repeat("v", 128)},
	{"SET_EX", "SET {e}record " + strings.Repeat("v", 128) + " EX 600"},
	{"SET_1MiB", "SET {e}record " + strings.Repeat("v", rowformat.MaxValueBytes)},
	{"INCREX", "INCREX {e}stock BYINT -2 LBOUND 0"},
	{"ONCE_INCREX", "ONCE 0123456789abcdef INCREX {e}stock BYINT -2 LBOUND 0"},
	{"INCRBYFLOAT", "INCRBYFLOAT {e}stock 19.99"},
	{"INCRBYFLOAT_4932_digits", "INCRBYFLOAT {e}stock " + strings.Repeat("1", 4932)},
	{"INCRBYFLOAT_subnormal", "INCRBYFLOAT {e}stock 1e-4940"},
	{"RENAME", "RENAME {e}record {e}renamed"},
	{"MSET_1024", "MSET" + repeatFormat(" {e}%d value", command.MaxWriteKeys)},
	{"STALEGET_5000", "STALEGET" + repeatFormat(" {e}seat%d", 5000)},
	{"APPEND_10000", "MULTI " + repeatFormat("APPEND {e}record %064d;", 10_000)},
	{"INCR_100000", "MULTI " + strings.Repeat("INCR {e}stock;", 100_000)},
	{"HoldFourSeats", "MULTI TOKEN {e} 0123456789abcdef; CHECK {e}stock GE 4; DECRBY {e}stock 4;" +
		repeatFormat("CHECK {e}hold%[1]d ABSENT; SET {e}hold%[1]d customer EX 600; ONEXPIRE {e}hold%[1]d {e}stock 1;", 4)},
}

func BenchmarkExecute(b *testing.B) {
	database := newDatabase(b)
	database.runScript("SET {e}stock 1000\nSET {e}record " + strings.Repeat("v", 128) + repeatFormat("\nSET {e}seat%d customer", 5000))
	var state command.State = frozenState{database.state}
	for _, test := range benchmarkCases {
		operation := compileLine(b, test.line)
		if operation.Kind == command.KindWrite {
			operation.Payload, _ = command.AddTimeBounds(formats.MaxCluster, database.getInterval(), operation.Payload)
		}
		for _, mode := range []string{"reply", "noreply"} {
			if operation.Kind != command.KindWrite && mode == "noreply" {
				continue
			}
			b.Run(test.name+"/"+mode, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if operation.Kind == command.KindWrite {
						_, _, _ = command.Execute(state, order.Position{Epoch: 1, Timestamp: startTime}, operation.Keys, operation.Payload, mode == "reply")
					} else {
						command.Read(state, formats.MaxCluster, order.NewInstant(startTime), operation.Payload)
					}
				}
				b.ReportMetric(float64(len(operation.Payload)), "payload-B")
			})
		}
	}
}

func BenchmarkCompile(b *testing.B) {
	for _, test := range benchmarkCases {
		text, isTransaction := strings.CutPrefix(test.line, "MULTI ")
		commands := splitTransaction(text)
		b.Run(test.name, func(b *testing.B) {
			b.ReportAllocs()
			var err error
			for b.Loop() {
				if isTransaction {
					_, err = commandtest.CompileTransaction(nil, commands, command.Options{})
				} else {
					_, err = command.Compile(commands[0], command.Options{})
				}
			}
			testutil.RequireNoError(b, err)
		})
	}
}
