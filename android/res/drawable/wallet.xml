<?xml version="1.0" encoding="utf-8"?>
<vector xmlns:android="http://schemas.android.com/apk/res/android"
    android:width="24dp" android:height="24dp" android:viewportWidth="24" android:viewportHeight="24">
  <path android:pathData="M3,6h18v13H3z M21,10h-6v5h6" android:strokeColor="#fff" android:strokeWidth="2" android:strokeLineJoin="round"/>
</vector>
