#!/usr/bin/env bash
# Builds the signed wallet app of one network (docs/android.md). android/install-tools.sh installs the tools.
set -euo pipefail
if (($# != 5)) || [[ ! $1 =~ ^v?([0-9]{1,3})\.([0-9]{1,3})\.([0-9]{1,3})(-.+)?$ || -z ${KEYSTORE_PASSWORD:-} ]]; then
  echo "usage: KEYSTORE_PASSWORD=PASSWORD $0 MAJOR.MINOR.PATCH GENESIS INVITATION KEYSTORE OUTPUT.apk" >&2
  exit 2
fi
version=$1 version_code=$((10#${BASH_REMATCH[1]} * 1000000 + 10#${BASH_REMATCH[2]} * 1000 + 10#${BASH_REMATCH[3]} + 1))
genesis=$(realpath -e "$2")
invitation=$(realpath -e "$3")
keystore=$(realpath -e "$4")
output=$(realpath "$5")
sdk_directory=${XDG_CACHE_HOME:-$HOME/.cache}/mixledger/android-sdk
if [[ ! -f $sdk_directory/dx.jar ]]; then
  echo "$sdk_directory has no dx.jar; run android/install-tools.sh" >&2
  exit 1
fi
cd "$(dirname "$0")"
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
mkdir "$work_directory"/{assets,classes,generated}

cp "$genesis" "$work_directory/assets/genesis.json"
cp "$invitation" "$work_directory/assets/invitation.txt"
genesis_id=$(go run ../cmd/phonewallet check "$work_directory")

# Each network has its own package name, so that its app cannot replace that of another.
aapt2 compile --dir res -o "$work_directory/resources.zip"
aapt2 link -I /usr/share/android-framework-res/framework-res.apk --manifest AndroidManifest.xml \
  --rename-manifest-package "org.bilvana.wallet.n${genesis_id:0:12}" --version-code "$version_code" --version-name "$version" \
  -A "$work_directory/assets" --java "$work_directory/generated" -o "$work_directory/unaligned.apk" "$work_directory/resources.zip"

# With android.jar as the boot class path, a class that Android lacks, or a lambda, is a compile error.
javac -source 8 -target 8 -encoding UTF-8 -Xlint:all,-options -Werror -bootclasspath "$sdk_directory/android.jar" \
  -sourcepath "stubs:$work_directory/generated" -d "$work_directory/classes" java/org/bilvana/wallet/*.java
rm -r "$work_directory/classes/android"
java -cp "$sdk_directory/dx.jar" com.android.dx.command.Main --dex --min-sdk-version=26 \
  --output="$work_directory/classes.dex" "$work_directory/classes"

# 32-bit Go calls futex_time64 on kernels from 5.1, and the seccomp filter of Android 8 to 10 kills a process for that.
# The overlay keeps the older call, whose relative timeouts have no year 2038 problem. An overlay cannot name a toolchain
# in the module cache, hence the link.
ln -s "$(go env GOROOT)" "$work_directory/goroot"
runtime_file=$work_directory/goroot/src/runtime/os_linux32.go
sed 's/^func configure64bitsTimeOn32BitsArchitectures() {$/& return/' "$runtime_file" >"$work_directory/os_linux32.go"
printf '{"Replace": {"%s": "%s"}}' "$runtime_file" "$work_directory/os_linux32.go" >"$work_directory/overlay.json"
# GOOS=android needs the NDK for 32 bits, and Android runs a static Linux executable as well.
for target in arm64:arm64-v8a arm:armeabi-v7a; do
  GOROOT=$work_directory/goroot CGO_ENABLED=0 GOOS=linux GOARCH=${target%:*} GOARM=7 "$work_directory/goroot/bin/go" build \
    -overlay "$work_directory/overlay.json" -trimpath -buildvcs=false -ldflags=-s \
    -o "$work_directory/lib/${target#*:}/libwallet.so" ../cmd/phonewallet
done

cd "$work_directory"
touch -d 2020-01-01 classes.dex lib/*/libwallet.so # Two builds are then identical.
zip -q9X unaligned.apk classes.dex lib/*/libwallet.so
zipalign 4 unaligned.apk aligned.apk
apksigner sign --ks "$keystore" --ks-pass env:KEYSTORE_PASSWORD --v4-signing-enabled false --out signed.apk aligned.apk
apksigner verify signed.apk
cp signed.apk "$output"
