package org.bilvana.wallet;

import java.io.File;
import java.io.IOException;
import java.util.Arrays;

/** Runs its arguments as the app does, prints the events, and ends with its standard input. */
final class Launcher {
  private Launcher() { }

  public static void main(String[] command) throws IOException {
    WalletProcess process = new WalletProcess(Arrays.asList(command), new File("."), (event, text) -> System.out.println(event + " " + text));
    process.sendCommand("dns", "");
    process.sendCommand("passphrase", "a secret of the key store");
    System.in.readAllBytes();
    System.exit(0);
  }
}
