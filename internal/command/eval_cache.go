package command

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/command/script"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A ScriptCache holds at most maxCachedScriptBytes of sources, counting cachedScriptOverheadBytes more for each.
const maxCachedScriptBytes, cachedScriptOverheadBytes = 4 << 20, 512

type cachedScript struct {
	source   []byte
	compiled *script.Script
	// needsSlot is set once a run has accessed a key outside KEYS.
	needsSlot atomic.Bool
}

// ScriptCache holds compiled scripts, and evicts them in insertion order. It is safe for concurrent use.
// The zero value is empty, and LoadScript and FindSource treat nil as a cache of capacity 0.
type ScriptCache struct {
	mutex              sync.RWMutex
	bySource, byDigest map[string]*cachedScript
	evictionQueue      []*cachedScript
	byteCount          int
}

// LoadScript returns the compiled form of source, and caches it. The text of an error is the RESP error to send.
func (c *ScriptCache) LoadScript(source []byte) (*script.Script, error) {
	cached, err := c.loadEntry(source)
	if err != nil {
		return nil, err
	}
	return cached.compiled, nil
}

// findEntry returns nil unless source is cached.
func (c *ScriptCache) findEntry(source []byte) *cachedScript {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.bySource[string(source)]
}

func (c *ScriptCache) loadEntry(source []byte) (*cachedScript, error) {
	if c == nil {
		c = new(ScriptCache)
	}
	cached := c.findEntry(source)
	if cached != nil {
		return cached, nil
	}
	if len(source) > rowformat.MaxValueBytes {
		return nil, registry.ErrValueTooLarge
	}
	compiled, err := script.CompileSource(string(source))
	if err != nil {
		return nil, fmt.Errorf("ERR %s", lineBreakReplacer.Replace(err.Error()))
	}
	cached = &cachedScript{source: bytes.Clone(source), compiled: compiled}
	c.insertScript(cached)
	return cached, nil
}

func (c *ScriptCache) insertScript(added *cachedScript) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bySource == nil {
		c.bySource, c.byDigest = map[string]*cachedScript{}, map[string]*cachedScript{}
	} else if c.bySource[string(added.source)] != nil {
		return
	}
	c.bySource[string(added.source)], c.byDigest[added.compiled.Digest] = added, added
	c.evictionQueue = append(c.evictionQueue, added)
	for c.byteCount += len(added.source) + cachedScriptOverheadBytes; c.byteCount > maxCachedScriptBytes; {
		oldest := c.evictionQueue[0]
		c.evictionQueue[0], c.evictionQueue = nil, c.evictionQueue[1:]
		c.byteCount -= len(oldest.source) + cachedScriptOverheadBytes
		delete(c.bySource, string(oldest.source))
		delete(c.byDigest, oldest.compiled.Digest)
	}
}

// FindSource returns the source whose SHA-1 is digest, in hexadecimal of either case. The caller must not modify it.
func (c *ScriptCache) FindSource(digest []byte) (source []byte, isCached bool) {
	if c == nil {
		return nil, false
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if cached := c.byDigest[string(bytes.ToLower(digest))]; cached != nil {
		return cached.source, true
	}
	return nil, false
}

// RemoveScripts empties the cache.
func (c *ScriptCache) RemoveScripts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bySource, c.byDigest, c.evictionQueue, c.byteCount = nil, nil, nil, 0
}

// lineBreakReplacer keeps a syntax error, which quotes the source, on one line.
var lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")
