package io.ordercast;

import java.io.IOException;
import java.nio.file.Path;

/** No daemon accepts connections at the socket path. */
public final class ConnectFailedException extends OrdercastException {
  ConnectFailedException(Path socketPath, IOException cause) {
    super("cannot connect to a daemon at " + socketPath + ": " + cause.getMessage(), cause);
  }
}
