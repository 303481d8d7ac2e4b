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

// maxCompiledScriptBytes bounds the compiled forms in a ScriptCache, which can be over 100 times as large as their sources.
const maxCompiledScriptBytes = 8 << 20

type cachedScript struct {
	source []byte
	digest string
	// compiled is nil while it is not in compiledQueue.
	compiled atomic.Pointer[script.Script]
	// needsSlot is set once a run has accessed a key outside KEYS.
	needsSlot atomic.Bool
}

// ScriptCache holds sources and their compiled forms, and evicts each in insertion order. It is safe for concurrent use.
// The zero value is empty, and LoadScript and FindSource treat nil as a cache of capacity 0.
type ScriptCache struct {
	mutex                        sync.RWMutex
	bySource, byDigest           map[string]*cachedScript
	evictionQueue, compiledQueue []*cachedScript
	byteCount, compiledBytes     int
}

// LoadScript returns the compiled form of source, and caches it. The text of an error is the RESP error to send.
func (c *ScriptCache) LoadScript(source []byte) (*script.Script, error) {
	_, compiled, err := c.loadEntry(source)
	return compiled, err
}

// findEntry returns nil unless source is cached.
func (c *ScriptCache) findEntry(source []byte) *cachedScript {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.bySource[string(source)]
}

func (c *ScriptCache) loadEntry(source []byte) (*cachedScript, *script.Script, error) {
	if c == nil {
		c = new(ScriptCache)
	}
	if cached := c.findEntry(source); cached != nil {
		if compiled := cached.compiled.Load(); compiled != nil {
			return cached, compiled, nil
		}
	}
	if len(source) > rowformat.MaxValueBytes {
		return nil, nil, registry.ErrValueTooLarge
	}
	compiled, err := script.CompileSource(string(source))
	if err != nil {
		return nil, nil, fmt.Errorf("ERR %s", lineBreakReplacer.Replace(err.Error()))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.insertSourceLocked(source, compiled.Digest)
	c.insertCompiledLocked(cached, compiled)
	return cached, compiled, nil
}

func (c *ScriptCache) insertSourceLocked(source []byte, digest string) *cachedScript {
	if c.bySource == nil {
		c.bySource, c.byDigest = map[string]*cachedScript{}, map[string]*cachedScript{}
	} else if cached := c.bySource[string(source)]; cached != nil {
		return cached
	}
	added := &cachedScript{source: bytes.Clone(source), digest: digest}
	c.bySource[string(source)], c.byDigest[digest] = added, added
	c.evictionQueue = append(c.evictionQueue, added)
	for c.byteCount += len(source) + cachedScriptOverheadBytes; c.byteCount > maxCachedScriptBytes; {
		oldest := popOldestScript(&c.evictionQueue)
		c.byteCount -= len(oldest.source) + cachedScriptOverheadBytes
		delete(c.bySource, string(oldest.source))
		delete(c.byDigest, oldest.digest)
	}
	return added
}

// insertCompiledLocked keeps the latest script even if it exceeds maxCompiledScriptBytes by itself.
func (c *ScriptCache) insertCompiledLocked(cached *cachedScript, compiled *script.Script) {
	if !cached.compiled.CompareAndSwap(nil, compiled) {
		return
	}
	c.compiledQueue = append(c.compiledQueue, cached)
	for c.compiledBytes += compiled.EstimateBytes(); c.compiledBytes > maxCompiledScriptBytes && len(c.compiledQueue) > 1; {
		c.compiledBytes -= popOldestScript(&c.compiledQueue).compiled.Swap(nil).EstimateBytes()
	}
}

func popOldestScript(queue *[]*cachedScript) *cachedScript {
	oldest := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return oldest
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
	c.bySource, c.byDigest, c.evictionQueue, c.compiledQueue, c.byteCount, c.compiledBytes = nil, nil, nil, nil, 0, 0
}

// lineBreakReplacer keeps a syntax error, which quotes the source, on one line.
var lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")
