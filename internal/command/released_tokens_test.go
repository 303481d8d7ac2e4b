package command_test

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var tokensPath = flag.String("write-tokens", "", "create this file of recorded writes; an existing file is never replaced")

// recordedWrite is a transaction with a TOKEN, or a single ONCE, and its first reply.
type recordedWrite struct {
	Commands [][][]byte
	Reply    string
}

// recordedWrites has the state of a release after Writes.
type recordedWrites struct {
	Writes   []recordedWrite
	Rows     map[string][]byte
	KeyCount int64
}

func (d *database) runRecordedWrite(write recordedWrite) string {
	if len(write.Commands) == 1 {
		return d.runCommand(write.Commands[0])
	}
	return d.runTransaction(write.Commands)
}

// writeFixture fails if path exists.
func writeFixture(t *testing.T, path string, content any) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	testutil.RequireNoError(t, err)
	writer := gzip.NewWriter(file)
	testutil.RequireNoError(t, errors.Join(gob.NewEncoder(writer).Encode(content), writer.Close(), file.Close()))
}

// readFixtures decodes each file that matches pattern, by path. It fails if there is none.
func readFixtures[Content any](t *testing.T, pattern string) map[string]Content {
	paths, err := filepath.Glob(pattern)
	if len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", pattern, err)
	}
	fixtures := map[string]Content{}
	for _, path := range paths {
		file, err := os.Open(path)
		testutil.RequireNoError(t, err)
		reader, err := gzip.NewReader(file)
		testutil.RequireNoError(t, err)
		var content Content
		testutil.RequireNoError(t, errors.Join(gob.NewDecoder(reader).Decode(&content), file.Close()))
		fixtures[path] = content
	}
	return fixtures
}

func TestWriteTokens(t *testing.T) {
	if *tokensPath == "" {
		t.Skip("needs -write-tokens")
	}
	groups := listTemplateGroups()
	groups[0] = slices.Concat(groups[0], []string{"CHECK key EXISTS", "CHECK key EQ value", "CHECK key NE value", "CHECK key LE number"})
	random, database := newGenerator(1, 8), newDatabase(t)
	database.options.TokenRetention = time.Hour
	var writes []recordedWrite
	const writesPerGroup = 1000
	for index := range writesPerGroup * len(groups) {
		templates := groups[index/writesPerGroup]
		if random.hasSeveralSlots = index%4 == 3; index%writesPerGroup == 0 {
			database.runLine("DEL {t}0 {t}1 {t}2 {t}3 {t}4 {t}5 {t}6 {t}7 t0 t1 t2 t3 t4 t5 t6 t7")
		}
		write := recordedWrite{Commands: [][][]byte{random.generateCommand(templates)}}
		if index%2 == 0 {
			write.Commands[0] = append(commandtest.SplitArguments(fmt.Sprint("ONCE token", index)), write.Commands[0]...)
		} else {
			write.Commands = slices.Concat(write.Commands, splitTransaction(fmt.Sprint("TOKEN {t} token", index)), random.generateTransaction(templates))
		}
		if write.Reply = database.runRecordedWrite(write); !strings.HasPrefix(write.Reply, "-") || strings.HasPrefix(write.Reply, "-CHECKFAILED") {
			writes = append(writes, write)
		}
	}
	writeFixture(t, *tokensPath, recordedWrites{writes, database.state.Rows, database.state.KeyCount})
}

// A token's fingerprint covers the compiled instructions, so this fails if an existing command compiles differently.
func TestTokensOfReleasesRepeatTheirReplies(t *testing.T) {
	for path, recorded := range readFixtures[recordedWrites](t, "testdata/tokens-version-*.gob.gz") {
		if len(recorded.Writes) < 1000 {
			t.Fatalf("%s has %d writes; expected at least 1000", path, len(recorded.Writes))
		}
		database, expected := newDatabase(t), &commandtest.State{Rows: recorded.Rows, KeyCount: recorded.KeyCount}
		database.state, database.now, database.options.TokenRetention = expected.Clone(), database.now.Add(time.Minute), time.Hour
		for _, write := range recorded.Writes {
			if reply := database.runRecordedWrite(write); reply != write.Reply {
				t.Fatalf("the retry of %q from %s has the reply %q; expected %q", write.Commands, path, reply, write.Reply)
			}
		}
		requireEqualStates(t, database.state, expected)
	}
}
