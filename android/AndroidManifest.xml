<?xml version="1.0" encoding="utf-8"?>
<!-- build.sh adds the version, and appends the start of the genesis ID to the package name. -->
<manifest xmlns:android="http://schemas.android.com/apk/res/android" package="org.bilvana.wallet">
  <uses-sdk android:minSdkVersion="26" android:targetSdkVersion="35"/>
  <uses-permission android:name="android.permission.ACCESS_NETWORK_STATE"/>
  <uses-permission android:name="android.permission.CAMERA"/>
  <uses-permission android:name="android.permission.FOREGROUND_SERVICE"/>
  <uses-permission android:name="android.permission.FOREGROUND_SERVICE_SPECIAL_USE"/>
  <uses-permission android:name="android.permission.INTERNET"/>
  <uses-permission android:name="android.permission.POST_NOTIFICATIONS"/>
  <uses-permission android:name="android.permission.RECEIVE_BOOT_COMPLETED"/>
  <uses-permission android:name="android.permission.REQUEST_IGNORE_BATTERY_OPTIMIZATIONS"/>
  <uses-permission android:name="android.permission.VIBRATE"/>
  <uses-permission android:name="android.permission.WAKE_LOCK"/>
  <uses-feature android:name="android.hardware.camera" android:required="false"/>
  <!-- An app may execute only files that the installer has extracted from its lib directory. -->
  <application
      android:name=".WalletApplication"
      android:allowBackup="false"
      android:extractNativeLibs="true"
      android:icon="@drawable/launcher"
      android:label="@string/name"
      android:networkSecurityConfig="@xml/network"
      android:supportsRtl="true"
      android:theme="@android:style/Theme.DeviceDefault.Light.NoActionBar">
    <!-- Both would contact the WebView's vendor when the user opens the wallet. -->
    <meta-data android:name="android.webkit.WebView.MetricsOptOut" android:value="true"/>
    <meta-data android:name="android.webkit.WebView.EnableSafeBrowsing" android:value="false"/>
    <!-- Before Android 11, any app can join a task that has an affinity, and show its own screen in it. -->
    <activity
        android:name=".PageActivity"
        android:configChanges="keyboard|keyboardHidden|orientation|screenLayout|screenSize|smallestScreenSize|uiMode"
        android:exported="true"
        android:launchMode="singleTask"
        android:taskAffinity=""
        android:windowSoftInputMode="adjustResize">
      <intent-filter>
        <action android:name="android.intent.action.MAIN"/>
        <category android:name="android.intent.category.LAUNCHER"/>
      </intent-filter>
    </activity>
    <service android:name=".OnlineService" android:exported="false" android:foregroundServiceType="@integer/special_use"/>
    <receiver android:name=".BootReceiver" android:exported="false">
      <intent-filter>
        <action android:name="android.intent.action.BOOT_COMPLETED"/>
        <action android:name="android.intent.action.MY_PACKAGE_REPLACED"/>
      </intent-filter>
    </receiver>
  </application>
</manifest>
