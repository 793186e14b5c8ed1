#!/usr/bin/env bash
# Builds the release archives into dist/. Usage: scripts/release.sh VERSION
# Validators need Linux. The macOS and Windows binaries are for the office.
set -euo pipefail
version=${1:?usage: scripts/release.sh VERSION}
cd "$(dirname "$0")/.."

mkdir -p dist
for target in linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64; do
  name="mixledger-$version-$target"
  rm -rf "dist/$name"
  # With a directory as -o, go build adds .exe for Windows.
  CGO_ENABLED=0 GOOS=${target%-*} GOARCH=${target#*-} go build -trimpath -ldflags="-s -X main.version=$version" -o "dist/$name/" ./cmd/mixledger
  cp -r LICENSE README.md CHANGELOG.md deploy docs journal scenarios "dist/$name"
  tar -C dist -czf "dist/$name.tar.gz" "$name"
  rm -r "dist/$name"
done
(cd dist && sha256sum mixledger-"$version"-*.tar.gz | tee "mixledger-$version.sha256")
