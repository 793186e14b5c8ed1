package org.bilvana.wallet;

import android.app.Service;
import android.content.Intent;
import android.net.ConnectivityManager;
import android.net.LinkProperties;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.NetworkRequest;
import android.os.Handler;
import android.os.IBinder;
import android.os.PowerManager;

/** Keeps the app and the CPU running, so that the wallet sends in every slot. A wallet that never connects has no service. */
public final class OnlineService extends Service {
  private static final int NOTIFICATION_ID = 1;
  // The default network changes shortly after the callback for its cause.
  private static final long NETWORK_SETTLE_MS = 3000;

  private WalletApplication application;
  private PowerManager.WakeLock wakeLock;
  private final Handler mainThread = new Handler();
  private final Runnable nameServerTask = new Runnable() {
    @Override public void run() {
      application.sendNameServers();
    }
  };
  private final ConnectivityManager.NetworkCallback networkCallback = new ConnectivityManager.NetworkCallback() {
    @Override public void onLinkPropertiesChanged(Network network, LinkProperties link) {
      mainThread.post(nameServerTask);
      mainThread.postDelayed(nameServerTask, NETWORK_SETTLE_MS);
    }

    @Override public void onLost(Network network) {
      onLinkPropertiesChanged(network, null);
    }
  };

  @Override public void onCreate() {
    application = (WalletApplication) getApplication();
    wakeLock = getSystemService(PowerManager.class).newWakeLock(PowerManager.PARTIAL_WAKE_LOCK, "wallet:slots");
    wakeLock.acquire();
    // A VPN has its own name servers, and a default request excludes it.
    NetworkRequest request = new NetworkRequest.Builder().removeCapability(NetworkCapabilities.NET_CAPABILITY_NOT_VPN).build();
    getSystemService(ConnectivityManager.class).registerNetworkCallback(request, networkCallback);
  }

  @Override public int onStartCommand(Intent intent, int flags, int startId) {
    startForeground(NOTIFICATION_ID, Api26.buildNotification(this, "online", R.string.online, Api26.IMPORTANCE_LOW, getString(R.string.online)));
    application.setService(this);
    application.startWallet();
    application.updateComponents();
    return START_STICKY;
  }

  @Override public void onDestroy() {
    application.setService(null);
    getSystemService(ConnectivityManager.class).unregisterNetworkCallback(networkCallback);
    wakeLock.release();
  }

  @Override public IBinder onBind(Intent intent) {
    return null;
  }
}
