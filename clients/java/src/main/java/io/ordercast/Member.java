package io.ordercast;

import java.util.HexFormat;

/**
 * A connection, as other clients see it.
 *
 * @param connectionId an unsigned number that is unique across connections, daemons and restarts
 * @param name {@code CLIENT_NAME@DAEMON_NAME}
 * @param isSuspended whether safe delivery does not wait for the member's daemon
 */
public record Member(long connectionId, String name, boolean isSuspended) {
  /** Returns the destination that addresses only this connection. */
  public String getDirectAddress() {
    return "@" + HexFormat.of().toHexDigits(connectionId) + name.substring(name.indexOf('@'));
  }
}
