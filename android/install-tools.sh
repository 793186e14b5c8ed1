#!/usr/bin/env bash
# Installs what android/build.sh needs on Debian 12. Run it as root, or as a user once the packages are installed.
# Debian 12 has neither android.jar nor a dex compiler, so those two are unpacked from Debian 11 into the user's cache.
# DEBIAN_MIRROR replaces the mirror that apt uses.
set -euo pipefail
sdk_directory=${XDG_CACHE_HOME:-$HOME/.cache}/mixledger/android-sdk

if ! type javac aapt2 apksigner zipalign zip checkstyle >/dev/null 2>&1 || [[ ! -d /usr/share/android-framework-res ]]; then
  apt-get -o Acquire::Retries=3 update -qq
  DEBIAN_FRONTEND=noninteractive apt-get -o Acquire::Retries=3 install -y -qq --no-install-recommends \
    default-jdk-headless aapt android-framework-res apksigner zipalign zip checkstyle
fi
[[ -f $sdk_directory/android.jar && -f $sdk_directory/dx.jar ]] && exit

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
codename=$(source /etc/os-release && echo "$VERSION_CODENAME")
# shellcheck disable=SC2016
mirror=${DEBIAN_MIRROR:-$(apt-get indextargets --no-release-info --format '$(REPO_URI)' "Release: $codename" | sed -n 1p)}
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror bullseye main" >sources.list
mkdir -p lists/partial
# This apt state is private, so the system's sources and packages stay as they are.
options=(-qq -o Acquire::Retries=3 -o Acquire::Languages=none -o "APT::Sandbox::User=$(id -un)" -o Dir::Etc::SourceParts=-
  -o "Dir::Etc::SourceList=$PWD/sources.list" -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD" -o Dir::State::status=/dev/null)
apt-get "${options[@]}" update
apt-get "${options[@]}" download dalvik-exchange libandroid-23-java
for package in *.deb; do dpkg-deb -x "$package" unpacked; done
mkdir -p "$sdk_directory"
cp unpacked/usr/share/java/com.android.android-23.jar "$sdk_directory/android.jar"
cp unpacked/usr/share/java/com.android.dx.jar "$sdk_directory/dx.jar.partial"
mv "$sdk_directory/dx.jar.partial" "$sdk_directory/dx.jar"
