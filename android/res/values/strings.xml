<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="name">Wallet</string>
  <string name="starting">The wallet is starting…</string>
  <string name="not_started">The wallet could not start, and will try again. Check that the phone has free space. Do not remove the app unless you have your 18 words.</string>
  <string name="online">Running in the background</string>
  <string name="money">New money</string>
  <string name="saved">The file is saved.</string>
  <string name="not_saved">The file could not be saved.</string>
</resources>
