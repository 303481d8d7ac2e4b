#!/bin/sh
# Builds the archives for Linux and macOS, the Debian packages and their checksums. Run it through "make packages".
# Usage: scripts/build-packages.sh NFPM OUTPUT_DIRECTORY
set -eu
nfpm=$1
output_directory=$2
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory" "$staging_directory/packages"

export CGO_ENABLED=0
release=$(go run -trimpath ./cmd/onetrip version | sed 's/^onetrip \([^,]*\),.*/\1/')
for system in linux darwin; do
	for architecture in amd64 arm64; do
		name=onetrip-$release-$system-$architecture
		content_directory=$staging_directory/$name
		GOOS=$system GOARCH=$architecture go build -buildvcs=auto -trimpath -o "$content_directory/onetrip" ./cmd/onetrip
		cp -R CHANGELOG.md LICENSE README.md deploy docs topologies workloads "$content_directory"
		rm -r "$content_directory"/*/*.go "$content_directory/deploy/debian"
		tar -czf "$staging_directory/packages/$name.tar.gz" -C "$staging_directory" "$name"
		if [ "$system" = linux ]; then
			RELEASE=$release ARCHITECTURE=$architecture CONTENT_DIRECTORY=$content_directory \
				"$nfpm" package --config deploy/debian/nfpm.yaml --packager deb --target "$staging_directory/packages" >/dev/null
		fi
	done
done
(cd "$staging_directory/packages" && shasum -a 256 -- *) >"$output_directory/SHA256SUMS"
mv "$staging_directory"/packages/* "$output_directory"
cat "$output_directory/SHA256SUMS"
