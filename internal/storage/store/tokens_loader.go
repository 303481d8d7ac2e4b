package store

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/tokentable"
)

// loadedTokenBytes is the amount of a snapshot's tokens that a loader buffers.
const loadedTokenBytes = 8 << 20

// tokenLoader builds a token table beside the other rows. It applies changes of tokens as they arrive, and then
// skips the snapshot's rows that they override.
type tokenLoader struct {
	Loader
	store     *TokenStore
	tokens    *tokentable.Table // nil after Install
	manifest  map[string]Write
	isDeleted map[string]bool // by a change
	bound     rowformat.TokenLifetime
	header    []byte

	rows     []Write
	rowBytes int
}

// NewLoader implements Store.
func (s *TokenStore) NewLoader() (Loader, error) {
	otherRows, err := s.fileStore.NewLoader()
	if err != nil {
		return nil, err
	}
	tokens := tokentable.New(s.options.FileSystem, otherRows.(*fileLoader).generation.files.Path)
	return &tokenLoader{Loader: otherRows, store: s, tokens: tokens, manifest: map[string]Write{}, isDeleted: map[string]bool{}}, nil
}

func (l *tokenLoader) Add(key, value []byte) error {
	if !isCompactToken(key) {
		if rowformat.IsLegacyToken(key) {
			l.store.mayHaveLegacyTokens.Store(true)
		}
		return l.Loader.Add(key, value)
	}
	l.rows, l.rowBytes = append(l.rows, Write{Key: string(key), Value: bytes.Clone(value)}), l.rowBytes+len(key)+len(value)
	if l.rowBytes < loadedTokenBytes {
		return nil
	}
	return l.writeRows()
}

func (l *tokenLoader) writeRows() error {
	unchanged := l.rows[:0]
	for _, row := range l.rows {
		changed, err := l.tokens.Get([]byte(row.Key))
		if err != nil {
			return err
		}
		if changed == nil && !l.isDeleted[row.Key] {
			unchanged = append(unchanged, row)
		}
	}
	l.rows, l.rowBytes = l.rows[:0], 0
	return l.writeTokens(unchanged)
}

func (l *tokenLoader) AddChanges(writes []Write) error {
	batch := l.store.splitBatch(getSortedWrites(writes))
	l.bound = l.bound.Merge(batch.bound)
	for _, write := range batch.writes {
		if write.IsDeleted {
			l.isDeleted[strings.Clone(write.Key)] = true
		}
	}
	if err := l.writeTokens(batch.writes); err != nil {
		return err
	}
	return l.Loader.AddChanges(slices.Concat(batch.lowerRows, batch.higherRows))
}

func (l *tokenLoader) writeTokens(writes []Write) error {
	manifest, err := l.tokens.Apply(writes)
	if err != nil {
		return err
	}
	spill := l.tokens.StartSpill()
	if err := spill.WriteFiles(); err != nil {
		return err
	}
	l.updateManifest(append(manifest, spill.Commit()...))
	return l.limitIndexes()
}

func (l *tokenLoader) limitIndexes() error {
	s := l.store
	if err := l.tokens.LimitIndex(s.getIndexLimit(s.tokens.Load().GetIndexSize())); err != nil {
		return err
	}
	l.chargeIndexToCache(l.tokens.GetIndexSize())
	s.readMutex.RLock()
	defer s.readMutex.RUnlock()
	return s.limitIndex()
}

func (l *tokenLoader) chargeIndexToCache(byteCount int64) {
	l.store.loaderIndexBytes.Store(byteCount)
	l.store.chargeIndexToCache()
}

func (l *tokenLoader) updateManifest(writes []Write) {
	for _, write := range writes {
		if write.IsDeleted {
			delete(l.manifest, write.Key)
		} else {
			l.manifest[write.Key] = write
		}
	}
}

func (l *tokenLoader) Finish(header []byte) error {
	if err := l.writeRows(); err != nil {
		return err
	}
	l.updateManifest(l.tokens.DropSegments(l.bound))
	if manifest := slices.Collect(maps.Values(l.manifest)); len(manifest) > 0 {
		if err := l.Loader.AddChanges(manifest); err != nil {
			return err
		}
	}
	l.header = bytes.Clone(header)
	return l.Loader.Finish(header)
}

func (l *tokenLoader) Install() error {
	s := l.store
	s.spillMutex.Lock()
	defer s.spillMutex.Unlock()
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if err := l.Loader.Install(); err != nil {
		return err
	}
	s.background.Go(s.tokens.Swap(l.tokens).Close)
	s.header, l.tokens = l.header, nil
	l.chargeIndexToCache(0)
	return nil
}

func (l *tokenLoader) Discard() {
	if l.tokens != nil {
		l.tokens.Close()
		l.chargeIndexToCache(0)
	}
	l.Loader.Discard()
}
