# TLS and logins

## Problem

Every client and peer socket is read and written by fibers on one thread (wakeups.md). `crypto/tls` wants a blocking
`net.Conn`, and cannot resume a partial write. Password hashes are slow on purpose, and would stop that thread.

All figures: 35 nodes and the generator on 32 cores, the on-sale, 20 s with 5 s of warm-up, by the command in
docs/security.md. Every run passed its history checks and had no failed command.

## Options for the socket

| Option | How |
| --- | --- |
| A. Goroutine hand-off | `fiber.NewSocket` already accepted any `net.Conn`, at one goroutine for each read and write. To get it back, return `blockingSocket{secured}` there |
| B. TLS on the fiber (chosen) | The handshake runs on a goroutine. Then the connection below `crypto/tls` switches to the polled socket: its `Read` suspends the fiber, and its `Write` only queues records |
| Kernel TLS | Not tried: `crypto/tls` does not export its record state |

Scale 0.5, four alternating runs. The host was contended in the first two.

| | CPU s per 1,000 writes | Cold writes, mean / p99 floors |
| --- | --- | --- |
| Clear text | 0.198, 0.207, 0.200, 0.202 | 1.078 / 1.18, 1.064 / 1.16, 1.054 / 1.12, 1.053 / 1.11 |
| A | 0.257, 0.271, 0.292, 0.293 | 1.309 / 3.49, 1.162 / 1.86, 1.106 / 1.53, 1.107 / 1.68 |
| B | 0.213, 0.212, 0.213, 0.214 | 1.067 / 1.16, 1.064 / 1.33, 1.062 / 1.19, 1.056 / 1.12 |

An earlier series of B against clear text, four runs each:

| | Clear text | B |
| --- | --- | --- |
| Scale 0.05, CPU | 1.129, 1.093, 1.064, 1.047 | 1.176, 1.141, 1.128, 1.095 |
| Scale 0.05, mean floors | 1.042, 1.038, 1.037, 1.036 | 1.040, 1.038, 1.038, 1.037 |
| Scale 0.5, CPU | 0.191, 0.196, 0.194, 0.190 | 0.207, 0.207, 0.208, 0.205 |
| Scale 0.5, p99 floors | 1.23, 1.12, 1.13, 1.11 | 1.72, 1.14, 1.12, 1.20 |

B has one subtlety. Encryption advances the record sequence, so a `TryWrite` that the socket takes only in part cannot be
undone. The socket keeps the records and reports their plaintext as unwritten, and the next write skips that much.

## The tail

In four of B's eight runs at scale 0.5, the slowest cold write took 233 to 315 ms, against at most 198 ms in clear text.
The guess: `crypto/tls` reads about one record at a time, and the polled socket yields after every read that fills its
buffer, so a backlog drains in many small turns. B now borrows a 32 KiB buffer while there is a backlog. Six alternating
runs, on a later commit:

| | CPU s per 1,000 writes | p99 floors | Slowest cold write, ms |
| --- | --- | --- | --- |
| Clear text | 0.221, 0.222, 0.220, 0.220, 0.217, 0.216 | 1.16, 1.13, 1.14, 1.15, 1.12, 1.12 | 200, 197, 195, 188, 182, 180 |
| B | 0.237, 0.230, 0.231, 0.227, 0.228, 0.226 | 2.83, 1.39, 1.27, 1.14, 1.15, 1.13 | 490, 302, 256, 189, 206, 183 |
| B with read-ahead | 0.226, 0.232, 0.225, 0.226, 0.224, 0.227 | 1.15, 1.15, 1.15, 1.22, 1.16, 1.14 | 188, 183, 189, 256, 188, 193 |

B's first run had a contended host. One outlier in six against three in six does not prove the guess, and the remaining one
is not explained. The generator shares the cores and uses TLS too.

## Passwords

bcrypt on a goroutine would keep the event loop free, but a pool of 1,000 connections, or an admin client that logs in at
every request, would still queue for seconds. So each account keeps a SHA-256 digest of the password once bcrypt has
accepted it. From then on a wrong password needs no bcrypt either. The last wrong one is kept too, for the fleet that still
has the old password after a change. The price is that a node's memory holds a fast digest; it holds the data anyway.

bcrypt repeats a password with a NUL between the copies, so `p` and `p\0p` have one hash. Caching the second would lock
the first out, which is why a NUL is refused.

33 commands covering `AUTH`, `HELLO`, `RESET`, `NOAUTH`, `NOPERM` and `MULTI` were sent to Redis 8.8.0 with the same users
and to Onetrip. All replies were identical.

## Identity

Peers are verified by the certificate's subject, not by host name: node names may contain slashes and any letters, addresses
change, and several nodes share a host. The certificate and its key are in one file, so a reload never sees half a pair.
Files are polled, and read only after two equal polls: a configuration that is half written can be valid and lack its last
users, whose connections would be closed.
