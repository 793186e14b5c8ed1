<?xml version="1.0" encoding="utf-8"?>
<resources>
  <!-- The foreground service type specialUse, which Debian's framework resources predate. -->
  <integer name="special_use">0x40000000</integer>
  <color name="launcher">#0b5f6b</color>
</resources>
