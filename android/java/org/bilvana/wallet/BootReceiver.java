package org.bilvana.wallet;

import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;

/** Resumes the cover traffic after a boot or an update, so that a wallet does not come online only when its user pays. */
public final class BootReceiver extends BroadcastReceiver {
  @Override public void onReceive(Context context, Intent intent) {
    ((WalletApplication) context.getApplicationContext()).updateComponents();
  }
}
