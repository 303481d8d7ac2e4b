# Two different commands shared a token's reply

Suspected by a model that read the code, and confirmed by the test below.

A token identified its command by XXH64, whose collisions can be computed directly: one changed word of a value cancels another. A second `SET` with the same token and such a value replied `OK` and stored nothing.

A new token has the first 64 bits of a SHA-256 over the command and the token's creation time, so no pair of commands collides for every token. A longer fingerprint would enlarge every token.
Older tokens keep their function. Each replica now hashes the payload of a write with a token by SHA-256, and one more block.

Tests: `TestCommandsWithEqualHashesDoNotShareAToken`, `TestRetryMatchesATokenOfTheSecondRelease`.
