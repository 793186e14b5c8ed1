package org.bilvana.wallet;

import android.app.Application;
import android.app.NotificationManager;
import android.content.Intent;
import android.net.ConnectivityManager;
import android.net.LinkProperties;
import android.os.Handler;
import android.os.Looper;
import android.util.Log;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.security.GeneralSecurityException;
import java.security.ProviderException;
import java.util.Arrays;

/**
 * Owns the wallet process, which runs as long as the app's process does. PageActivity shows its page, and OnlineService keeps it
 * running while it sends cover traffic. All state belongs to the main thread.
 */
public final class WalletApplication extends Application implements WalletProcess.Listener {
  private static final String LOG_TAG = "wallet";
  private static final String WALLET_DIRECTORY = "wallet";
  private static final int MONEY_NOTIFICATION_ID = 2;
  private static final long MIN_RESTART_DELAY_MS = 1000;
  private static final long MAX_RESTART_DELAY_MS = 300_000;

  private final Handler mainThread = new Handler(Looper.getMainLooper());
  private final Runnable restartTask = new Runnable() {
    @Override public void run() {
      startWallet();
    }
  };
  private long restartDelayMs = MIN_RESTART_DELAY_MS;
  // Each of these is null while its subject is absent.
  private WalletProcess process;
  private PageActivity activity;
  private OnlineService service;
  private String pageUrl;
  private String failure;

  void setActivity(PageActivity newActivity) {
    activity = newActivity;
    updateComponents();
  }

  void removeActivity(PageActivity oldActivity) {
    if (activity == oldActivity) {
      activity = null;
    }
  }

  void setService(OnlineService newService) {
    service = newService;
  }

  /** Reports whether the wallet last said "online". It is stored, since a boot must start only a wallet that connects. */
  boolean isOnline() {
    return getOnlineMarker().exists();
  }

  private File getOnlineMarker() {
    return new File(getNoBackupFilesDir(), "online");
  }

  /** Starts the wallet unless it runs. Android excludes its directory from backups and from transfers to a new phone. */
  void startWallet() {
    if (process != null) {
      return;
    }
    mainThread.removeCallbacks(restartTask);
    try {
      String passphrase = Passphrase.derivePassphrase(new File(getNoBackupFilesDir(), WALLET_DIRECTORY).exists());
      String executable = getApplicationInfo().nativeLibraryDir + "/libwallet.so";
      // The directory is relative, because the path of its control socket is limited to 107 bytes.
      process = new WalletProcess(Arrays.asList(executable, "run", getPackageCodePath(), WALLET_DIRECTORY), getNoBackupFilesDir(), this);
      sendNameServers();
      process.sendCommand("passphrase", passphrase);
    } catch (GeneralSecurityException | IOException | ProviderException error) {
      applyEvent("error", error.toString());
      applyEvent("exit", "");
    }
  }

  void sendNameServers() {
    ConnectivityManager manager = getSystemService(ConnectivityManager.class);
    LinkProperties link = manager.getLinkProperties(manager.getActiveNetwork());
    if (link != null && process != null) {
      StringBuilder addresses = new StringBuilder();
      for (InetAddress server : link.getDnsServers()) {
        addresses.append(server.getHostAddress()).append(' ');
      }
      process.sendCommand("dns", addresses.toString());
    }
  }

  @Override public void handleEvent(final String event, final String argument) {
    mainThread.post(new Runnable() {
      @Override public void run() {
        applyEvent(event, argument);
      }
    });
  }

  private void applyEvent(String event, String argument) {
    switch (event) {
      case "url":
        pageUrl = argument;
        failure = null;
        restartDelayMs = MIN_RESTART_DELAY_MS;
        break;
      case "online":
      case "offline":
        saveOnline("online".equals(event));
        break;
      case "notify":
        getSystemService(NotificationManager.class).notify(MONEY_NOTIFICATION_ID,
            Api26.buildNotification(this, "money", R.string.money, Api26.IMPORTANCE_DEFAULT, argument));
        return;
      case "error":
        failure = argument;
        break;
      case "exit":
        process = null;
        pageUrl = null;
        failure = failure == null ? argument : failure;
        mainThread.postDelayed(restartTask, restartDelayMs);
        restartDelayMs = Math.min(2 * restartDelayMs, MAX_RESTART_DELAY_MS);
        break;
      default:
        Log.w(LOG_TAG, event + " " + argument);
        return;
    }
    updateComponents();
  }

  private void saveOnline(boolean isOnline) {
    try {
      if (isOnline) {
        getOnlineMarker().createNewFile();
      } else {
        getOnlineMarker().delete();
      }
    } catch (IOException error) {
      Log.w(LOG_TAG, error);
    }
  }

  /** Makes the service and the activity match the wallet's state. */
  void updateComponents() {
    if (isOnline() && service == null) {
      try {
        Api26.startForegroundService(this, new Intent(this, OnlineService.class));
      } catch (ReflectiveOperationException error) {
        Log.w(LOG_TAG, error); // The next PageActivity.onResume repeats the start.
      }
    } else if (!isOnline() && service != null) {
      service.stopSelf();
      service = null;
    }
    if (activity != null) {
      activity.showWallet(pageUrl, failure);
    }
  }
}
