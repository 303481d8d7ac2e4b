// Package clients tests stock Redis clients, with their default settings, against a cluster of real
// onetrip processes.
//
// The tests of redis-cli and redis-benchmark need those programs on PATH. The tests of ioredis, node-redis
// and valkey-glide need node on PATH and 'npm ci' in test/clients. Those of redis-py need a python3 on PATH
// that can import it, and those of phpredis a php with that extension. Without the program they are skipped.
package clients
