package org.bilvana.wallet;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** A running cmd/phonewallet, which documents the lines. This class uses no Android API, so tests run it on a JVM. */
final class WalletProcess {
  /** Receives each output line on a thread of its own, and finally the event "exit". */
  interface Listener {
    void handleEvent(String event, String argument);
  }

  private final PrintStream input;

  WalletProcess(List<String> command, File workingDirectory, final Listener listener) throws IOException {
    final Process process = new ProcessBuilder(command).directory(workingDirectory).redirectErrorStream(true).start();
    input = new PrintStream(process.getOutputStream(), true, "UTF-8");
    new Thread() {
      @Override public void run() {
        try (BufferedReader output = new BufferedReader(new InputStreamReader(process.getInputStream(), StandardCharsets.UTF_8))) {
          for (String line = output.readLine(); line != null; line = output.readLine()) {
            String[] parts = line.split(" ", 2);
            listener.handleEvent(parts[0], parts.length > 1 ? parts[1] : "");
          }
          listener.handleEvent("exit", "status " + process.waitFor());
        } catch (IOException | InterruptedException error) {
          process.destroy();
          listener.handleEvent("exit", error.toString());
        }
      }
    }.start();
  }

  /** Does nothing if the process has exited, which the listener learns. */
  void sendCommand(String command, String argument) {
    input.println(command + " " + argument);
  }
}
