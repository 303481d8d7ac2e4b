// Package script runs Redis-compatible Lua scripts deterministically.
//
//	compiled, err := script.CompileSource(source)
//	reply, err := runner.RunScript(buffer, compiled, &script.Invocation{Keys: keys, Limits: limits, Host: host})
//
// The reply, the host calls and the Usage of a run are a function of the source, the Invocation and the host's
// replies, on every processor and in every release. Replicas and log replay rely on that, and testdata/golden pins it.
// A change of any result or charge, even a bug fix, must be selected by a new payload version.
//
// # Differences from Redis 8.8
//
//   - pairs has another order for a library, and for a table that has a table or function as a key.
//     After nil is assigned to a string key, the order in Redis depends on its garbage collector, and may differ.
//   - Strings compare by bytes, whatever the locale. Every NaN is formatted as "-nan".
//     The elementary functions may differ from those of a C library in the last bits.
//   - tostring numbers tables and functions. os.clock, gcinfo and collectgarbage report the run's Usage.
//     Weak tables never lose entries.
//   - The memory limit counts garbage, so s = s .. x in a loop is charged for the square of the final length.
//     math.random does not overflow for a range of 2^31 integers or more.
//   - cjson's settings and the state of math.random end with the run.
//   - There is no coroutine library, string.dump fails, and redis.set_repl has no effect.
//   - pcall cannot catch a stack overflow. A chain of operators or suffixes has fewer than 2,000 elements,
//     a source about 200,000 tokens, and a reply 1,000 levels.
//   - A verbatim string always has the format "txt". CR and LF in an error reply become spaces.
//   - Quotes have no special meaning in a shebang line.
package script
