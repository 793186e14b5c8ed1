package org.bilvana.wallet;

import android.app.Activity;
import android.net.Uri;
import android.widget.Toast;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.URL;

/** Copies a file of the page to a document that the user has chosen. The system's download manager would store the page's secret. */
final class Download extends Thread {
  private static final int BUFFER_SIZE = 8192;

  private final Activity activity;
  private final String url;
  private final Uri target;

  Download(Activity activity, String url, Uri target) {
    this.activity = activity;
    this.url = url;
    this.target = target;
  }

  @Override public void run() {
    try (InputStream input = new URL(url).openConnection(Proxy.NO_PROXY).getInputStream();
        OutputStream output = activity.getContentResolver().openOutputStream(target, "wt")) {
      byte[] buffer = new byte[BUFFER_SIZE];
      for (int size = input.read(buffer); size >= 0; size = input.read(buffer)) {
        output.write(buffer, 0, size);
      }
    } catch (IOException | SecurityException error) {
      showResult(activity, R.string.not_saved);
      return;
    }
    showResult(activity, R.string.saved);
  }

  static void showResult(final Activity activity, final int message) {
    activity.runOnUiThread(new Runnable() {
      @Override public void run() {
        Toast.makeText(activity, message, Toast.LENGTH_LONG).show();
      }
    });
  }
}
