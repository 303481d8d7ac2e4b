#!/bin/sh
# Replaces the fixtures of the coming release by what this source tree writes. Run it in the repository's root.
# Raise the numbers after a release, since its fixtures must not change. See docs/testing.md#formats.
set -eu
release=6 payload_version=10

# write_fixture PACKAGE TEST FLAG FILE
write_fixture() {
	rm -f "$1/$4"
	go test -count=1 "./$1" -run "^$2\$" "$3" "$4"
}

write_fixture test/cli TestWriteImage -write-image "testdata/release-$release.zip"
write_fixture test/cli TestWriteTransfers -write-transfers "testdata/transfers/release-$release.zip"
write_fixture test/faults TestWriteSuspendedImage -write-suspended "testdata/suspended-release-$release.zip"
write_fixture internal/command TestWriteLog -write-log "testdata/log-version-$payload_version.gob.gz"
write_fixture internal/command TestWriteTokens -write-tokens "testdata/tokens-version-$payload_version.gob.gz"

go test -count=1 ./test/cli ./test/faults ./internal/command -run 'OfEveryRelease|OfReleaseFinishWhole|ReleasedLog|TokensOfReleases'
