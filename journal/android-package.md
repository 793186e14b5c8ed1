# The Android package

## Problem

A recipient could not install the wallet. The page did everything, but something had to start its process on a phone, keep it sending all day, and hold its
passphrase. No phone, emulator, NDK or Android SDK was available, so every line of Java is a line that no test runs.

## Shape

| option | verdict |
|---|---|
| `gomobile bind` and native screens | It needs the NDK, and a second user interface in three languages that nothing could test. Not built. |
| A Go library loaded through JNI | It needs cgo and the NDK. Not built. |
| **A static Linux executable as `lib/ABI/libwallet.so`, and a WebView** | Chosen. qemu-user runs the very bytes that are packaged. |

`GOOS=android` links without cgo only for arm64, and the result needs Android's linker, so qemu could not run it. A Linux build finds no name servers, so the app
supplies them. The first version also supplied TLS roots, which was a wrong guess: the WebSocket fallback verifies no certificate.

Whatever can be in Go is: the executable reads the genesis and the invitation from the APK itself, and decides whether it is online. Java only obeys the lines
`online` and `offline`. The process belongs to the `Application` and not to the service, so a wallet that never connects has no service.

## Tools

Debian 12 and 13 have `aapt2`, `zipalign` and `apksigner`, but neither `android.jar` nor a dex compiler. Debian 11 has both, for API level 23, as plain jars.
`install-tools.sh` fetches those two with a private apt state, which checks Debian's signature and leaves the system's sources alone. Three calls of level 26 use
reflection, and one callback needs a stub type. With `android.jar` as the boot class path, a lambda or a class that Android lacks fails to compile; `--release 8` would accept both.

## The passphrase

| option | verdict |
|---|---|
| A random passphrase in a file, encrypted under a key-store key | A file, a nonce and an atomic write in untested code. |
| **An HMAC of a constant under a key-store key** | Chosen. There is nothing to store. |

The danger of both is a key store that briefly reports no key, after which a new key would replace the wallet's. So none is generated while a wallet exists.
`allowBackup="false"` does not stop transfers between phones from Android 12 on. The files are therefore in the no-backup directory, and are useless without the key anyway.

## System calls

Android's seccomp filter kills a process for a call that it does not know. 32-bit Go selects `futex_time64` by the kernel's release, from 5.1, while the filter
allows it only from Android 11. The build overlays that one function of the runtime. The test runs both executables with qemu's trace and a kernel release of 5.4,
and fails on a list of such calls. Without the overlay it fails for `armeabi-v7a`. The list was written from knowledge of the filter and was not checked against a device.

## Cost

On two cores of a busy machine, the test takes 175 s with an empty build cache for both architectures, and about 85 s with a full one.
