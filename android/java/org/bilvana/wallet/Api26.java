package org.bilvana.wallet;

import android.app.Notification;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.content.Context;
import android.content.Intent;

/** The calls of API level 26. They use reflection, because Debian's android.jar is of level 23. */
final class Api26 {
  static final int IMPORTANCE_LOW = 2;
  static final int IMPORTANCE_DEFAULT = 3;

  private Api26() { }

  /** Returns a notification that opens the page, and creates its channel. */
  static Notification buildNotification(Context context, String channelId, int channelName, int importance, String text) {
    Notification.Builder builder = new Notification.Builder(context).setSmallIcon(R.drawable.wallet).setContentTitle(text)
        .setAutoCancel(importance == IMPORTANCE_DEFAULT)
        .setContentIntent(PendingIntent.getActivity(context, 0, new Intent(context, PageActivity.class), PendingIntent.FLAG_IMMUTABLE));
    try {
      Class<?> channelClass = Class.forName("android.app.NotificationChannel");
      Object channel = channelClass.getConstructor(String.class, CharSequence.class, int.class)
          .newInstance(channelId, context.getString(channelName), importance);
      NotificationManager.class.getMethod("createNotificationChannel", channelClass)
          .invoke(context.getSystemService(NotificationManager.class), channel);
      Notification.Builder.class.getMethod("setChannelId", String.class).invoke(builder, channelId);
    } catch (ReflectiveOperationException error) {
      throw new IllegalStateException(error);
    }
    return builder.build();
  }

  /** Throws InvocationTargetException if the system refuses a start from the background. */
  static void startForegroundService(Context context, Intent intent) throws ReflectiveOperationException {
    Context.class.getMethod("startForegroundService", Intent.class).invoke(context, intent);
  }
}
