package org.bilvana.wallet;

import android.security.keystore.KeyGenParameterSpec;
import android.security.keystore.KeyProperties;
import android.util.Base64;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyStore;
import java.security.KeyStoreException;
import javax.crypto.KeyGenerator;
import javax.crypto.Mac;

/** The wallet's passphrase: an HMAC under a key that cannot leave the key store, so a copy of the files opens nowhere else. */
final class Passphrase {
  private static final String PROVIDER = "AndroidKeyStore";
  private static final String ALIAS = "wallet";

  private Passphrase() { }

  /** Generates no key if hasWallet: a key store can fail for a while, and a new key would replace the wallet's. */
  static String derivePassphrase(boolean hasWallet) throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(PROVIDER);
    store.load(null);
    Key key = store.getKey(ALIAS, null);
    if (key == null && hasWallet) {
      throw new KeyStoreException("the key store has no key for the existing wallet");
    }
    if (key == null) {
      KeyGenerator generator = KeyGenerator.getInstance(KeyProperties.KEY_ALGORITHM_HMAC_SHA256, PROVIDER);
      generator.init(new KeyGenParameterSpec.Builder(ALIAS, KeyProperties.PURPOSE_SIGN).build());
      key = generator.generateKey();
    }
    Mac mac = Mac.getInstance(KeyProperties.KEY_ALGORITHM_HMAC_SHA256);
    mac.init(key);
    return Base64.encodeToString(mac.doFinal("passphrase".getBytes(StandardCharsets.UTF_8)), Base64.NO_WRAP);
  }
}
