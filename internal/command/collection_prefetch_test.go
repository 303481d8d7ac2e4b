package command_test

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// mixedState serves each Get from a random one of versions. Its other methods panic, as those of the page prefetcher do.
type mixedState struct {
	command.State
	versions        []*commandtest.State
	random          *generator
	getCountsByKind [256]int
}

func (s *mixedState) Get(storageKey []byte) ([]byte, bool) {
	s.getCountsByKind[storageKey[0]]++
	return s.versions[s.random.IntN(len(s.versions))].Get(storageKey)
}

func TestLoadPagesDeletesNoStagedPage(t *testing.T) {
	d, _ := stagePages(t)
	state := &mixedState{versions: []*commandtest.State{d.state.Clone()}, random: newGenerator(1, 1)}
	d.runPagedScript("advance 2s\nfree")
	command.LoadPages(state, d.history[len(d.history)-1].payload)
	if state.getCountsByKind[rowformat.RowGarbage] == 0 {
		t.Error("LoadPages has not read the garbage row")
	}
}

func TestLoadPagesToleratesRowsOfSeveralVersions(t *testing.T) {
	for family, templates := range templatesByFamily {
		t.Run(family, func(t *testing.T) {
			d, state := newDatabase(t), &mixedState{random: newGenerator(1, 2)}
			for range 300 {
				state.versions = append(state.versions[max(len(state.versions)-5, 0):], d.state.Clone())
				arguments := state.random.generateCommand(templates)
				if operation, err := command.Compile(arguments, d.options); err == nil {
					command.LoadPages(state, operation.Payload)
				}
				d.runCommand(arguments)
			}
			if family != "bitmaps" && state.getCountsByKind[rowformat.RowPage] == 0 {
				t.Error("LoadPages has read no page")
			}
		})
	}
}

func TestRunWithoutEffectToleratesOutdatedAndMissingRows(t *testing.T) {
	for family, templates := range templatesByFamily {
		t.Run(family, func(t *testing.T) {
			d, state := newDatabase(t), &mixedState{random: newGenerator(1, 2), versions: []*commandtest.State{commandtest.NewState()}}
			for index := range 300 {
				state.versions = append(state.versions[:min(len(state.versions), 1+index%6)], d.state.Clone())
				arguments := state.random.generateCommand(templates)
				if operation, err := command.Compile(arguments, d.options); err == nil {
					command.RunWithoutEffect(state, d.now.Add(time.Duration(index%2)*time.Hour), operation.Payload)
				}
				d.runCommand(arguments)
			}
			if family != "bitmaps" && state.getCountsByKind[rowformat.RowPage] == 0 {
				t.Error("RunWithoutEffect has read no page")
			}
		})
	}
}
