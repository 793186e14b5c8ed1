#!/usr/bin/env bash
# Builds the release archives into dist/. Usage: scripts/release.sh VERSION [GENESIS INVITATION KEYSTORE]
# The optional arguments and KEYSTORE_PASSWORD add that network's Android app (docs/android.md).
# Validators need Linux. The macOS and Windows binaries are for the office.
set -euo pipefail
if (($# != 1 && $# != 4)); then
  echo "usage: $0 VERSION [GENESIS INVITATION KEYSTORE]" >&2
  exit 2
fi
version=$1 root=$(dirname "$0")/..
mkdir -p "$root/dist"
files=()
if (($# == 4)); then
  files+=("mixledger-$version-wallet.apk")
  "$root/android/build.sh" "$@" "$root/dist/${files[0]}"
fi

cd "$root"
for target in linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64; do
  name="mixledger-$version-$target"
  rm -rf "dist/$name"
  # With a directory as -o, go build adds .exe for Windows.
  CGO_ENABLED=0 GOOS=${target%-*} GOARCH=${target#*-} go build -trimpath -ldflags="-s -X main.version=$version" -o "dist/$name/" ./cmd/mixledger
  cp -r LICENSE README.md CHANGELOG.md deploy docs journal scenarios "dist/$name"
  tar -C dist -czf "dist/$name.tar.gz" "$name"
  rm -r "dist/$name"
  files+=("$name.tar.gz")
done
(cd dist && sha256sum "${files[@]}" | tee "mixledger-$version.sha256")
