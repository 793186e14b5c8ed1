package org.bilvana.wallet;

import android.Manifest;
import android.app.Activity;
import android.content.ActivityNotFoundException;
import android.content.Intent;
import android.content.pm.PackageManager;
import android.net.Uri;
import android.os.Bundle;
import android.os.PowerManager;
import android.provider.Settings;
import android.view.Gravity;
import android.view.WindowManager;
import android.webkit.DownloadListener;
import android.webkit.PermissionRequest;
import android.webkit.RenderProcessGoneDetail;
import android.webkit.URLUtil;
import android.webkit.ValueCallback;
import android.webkit.WebChromeClient;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import android.widget.FrameLayout;
import android.widget.TextView;

/** Shows the wallet's page, and gives it the camera, files and Back. */
public final class PageActivity extends Activity {
  private static final int REQUEST_CAMERA = 1;
  private static final int REQUEST_NOTIFICATIONS = 2;
  private static final int REQUEST_BATTERY = 3;
  private static final int REQUEST_UPLOAD = 4;
  private static final int REQUEST_DOWNLOAD = 5;

  private WalletApplication application;
  private FrameLayout frame;
  private boolean hasRequestedBackground;
  // Each of these is null while its subject is absent.
  private WebView page;
  private String pageUrl;
  private PermissionRequest cameraRequest;
  private ValueCallback<Uri[]> uploadCallback;
  private String downloadUrl;

  @Override protected void onCreate(Bundle state) {
    super.onCreate(state);
    // Screenshots and the list of recent apps must not hold the recovery phrase.
    getWindow().addFlags(WindowManager.LayoutParams.FLAG_SECURE);
    application = (WalletApplication) getApplication();
    frame = new FrameLayout(this);
    frame.setFitsSystemWindows(true);
    setContentView(frame);
  }

  @Override protected void onResume() {
    super.onResume();
    application.startWallet();
    application.setActivity(this);
    if (page != null) {
      page.onResume();
    }
  }

  @Override protected void onStop() {
    if (page != null) {
      page.onPause();
    }
    super.onStop();
  }

  @Override protected void onDestroy() {
    application.removeActivity(this);
    closePage();
    super.onDestroy();
  }

  @Override public void onBackPressed() {
    if (page != null && page.canGoBack() && !pageUrl.equals(page.getUrl())) {
      page.goBack();
    } else {
      moveTaskToBack(true);
    }
  }

  /** Shows the page at url. If url is null, the wallet is starting, or has stopped with failure. */
  void showWallet(String url, String failure) {
    if (url == null) {
      // A page that outlived its wallet would trust the next program that listens on the port.
      closePage();
      TextView message = new TextView(this);
      message.setGravity(Gravity.CENTER);
      message.setText(failure == null ? getString(R.string.starting) : getString(R.string.not_started) + "\n\n" + failure);
      frame.addView(message);
      return;
    }
    if (!url.equals(pageUrl)) {
      closePage();
      openPage(url);
    }
    if (application.isOnline() && !hasRequestedBackground) {
      hasRequestedBackground = true;
      requestPermissions(new String[] {"android.permission.POST_NOTIFICATIONS"}, REQUEST_NOTIFICATIONS);
    }
  }

  private void closePage() {
    frame.removeAllViews();
    if (page != null) {
      page.destroy();
    }
    page = null;
    pageUrl = null;
    cameraRequest = null;
    uploadCallback = null;
    downloadUrl = null;
  }

  private void openPage(String url) {
    pageUrl = url;
    page = new WebView(this);
    page.getSettings().setJavaScriptEnabled(true);
    page.getSettings().setDomStorageEnabled(true); // The guard against double taps uses sessionStorage.
    page.getSettings().setAllowFileAccess(false);
    page.getSettings().setMediaPlaybackRequiresUserGesture(false);
    page.setWebViewClient(new NavigationClient());
    DeviceClient client = new DeviceClient();
    page.setWebChromeClient(client);
    page.setDownloadListener(client);
    frame.addView(page);
    page.loadUrl(url);
  }

  /** Starts intent, and reports a system without a handler as a cancellation. */
  private void requestResult(Intent intent, int requestCode) {
    try {
      startActivityForResult(intent, requestCode);
    } catch (ActivityNotFoundException error) {
      onActivityResult(requestCode, RESULT_CANCELED, null);
    }
  }

  @Override public void onRequestPermissionsResult(int requestCode, String[] permissions, int[] results) {
    if (requestCode == REQUEST_NOTIFICATIONS && !getSystemService(PowerManager.class).isIgnoringBatteryOptimizations(getPackageName())) {
      // Without the exemption, Doze ignores the wake lock.
      requestResult(new Intent(Settings.ACTION_REQUEST_IGNORE_BATTERY_OPTIMIZATIONS, Uri.parse("package:" + getPackageName())), REQUEST_BATTERY);
    } else if (requestCode == REQUEST_CAMERA) {
      answerCameraRequest();
    }
  }

  private boolean hasCameraPermission() {
    return checkSelfPermission(Manifest.permission.CAMERA) == PackageManager.PERMISSION_GRANTED;
  }

  private void answerCameraRequest() {
    if (cameraRequest != null && hasCameraPermission()) {
      cameraRequest.grant(new String[] {PermissionRequest.RESOURCE_VIDEO_CAPTURE});
    } else if (cameraRequest != null) {
      cameraRequest.deny();
    }
    cameraRequest = null;
  }

  @Override protected void onActivityResult(int requestCode, int resultCode, Intent data) {
    Uri document = resultCode == RESULT_OK && data != null ? data.getData() : null;
    if (requestCode == REQUEST_UPLOAD && uploadCallback != null) {
      uploadCallback.onReceiveValue(document == null ? null : new Uri[] {document});
      uploadCallback = null;
    } else if (requestCode == REQUEST_DOWNLOAD && document != null && downloadUrl != null) {
      new Download(this, downloadUrl, document).start();
    } else if (requestCode == REQUEST_DOWNLOAD) {
      Download.showResult(this, R.string.not_saved);
    }
  }

  private final class NavigationClient extends WebViewClient {
    @Override public boolean shouldOverrideUrlLoading(WebView view, String url) {
      return pageUrl == null || !url.startsWith(pageUrl);
    }

    /** Overrides a method of API level 26. By default the app would end with its renderer, and the cover traffic with it. */
    public boolean onRenderProcessGone(WebView view, RenderProcessGoneDetail detail) {
      if (view == page) {
        closePage();
        if (hasWindowFocus()) {
          application.updateComponents();
        }
      }
      return true;
    }
  }

  private final class DeviceClient extends WebChromeClient implements DownloadListener {
    @Override public void onPermissionRequest(PermissionRequest request) {
      cameraRequest = request;
      if (hasCameraPermission()) {
        answerCameraRequest();
      } else {
        requestPermissions(new String[] {Manifest.permission.CAMERA}, REQUEST_CAMERA);
      }
    }

    @Override public void onPermissionRequestCanceled(PermissionRequest request) {
      cameraRequest = null;
    }

    /** Offers every type, because providers disagree on the type of a CSV file, and a receipt has none. */
    @Override public boolean onShowFileChooser(WebView view, ValueCallback<Uri[]> callback, FileChooserParams parameters) {
      uploadCallback = callback;
      requestResult(new Intent(Intent.ACTION_OPEN_DOCUMENT).addCategory(Intent.CATEGORY_OPENABLE).setType("*/*"), REQUEST_UPLOAD);
      return true;
    }

    @Override public void onDownloadStart(String url, String userAgent, String disposition, String mimeType, long size) {
      downloadUrl = url;
      requestResult(new Intent(Intent.ACTION_CREATE_DOCUMENT).addCategory(Intent.CATEGORY_OPENABLE).setType("application/octet-stream")
          .putExtra(Intent.EXTRA_TITLE, URLUtil.guessFileName(url, disposition, null)), REQUEST_DOWNLOAD);
    }
  }
}
