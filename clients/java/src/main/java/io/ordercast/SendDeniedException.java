package io.ordercast;

import java.util.Optional;
import java.util.OptionalLong;

/**
 * The daemon's access rules do not allow an accepted message, so it reaches nobody. The connection
 * stays usable.
 *
 * <p>{@code receive} reports each such message. {@code flush} and {@code close} report once those
 * that no call has reported, without a group and an index.
 */
public sealed class SendDeniedException extends OrdercastException permits LeaseDeniedException {
  private final String group;
  private final long sendIndex;

  SendDeniedException() {
    this("the daemon's access rules do not allow some of the accepted sends", null, 0);
  }

  SendDeniedException(String group, long sendIndex) {
    this("the daemon's access rules do not allow a send to \"" + group + "\"", group, sendIndex);
  }

  SendDeniedException(String message, String group, long sendIndex) {
    super(message);
    this.group = group;
    this.sendIndex = sendIndex;
  }

  /** Returns the message's first group that is not allowed. */
  public Optional<String> getGroup() {
    return Optional.ofNullable(group);
  }

  /** Returns the number of the connection's messages before the denied one. */
  public OptionalLong getSendIndex() {
    return group == null ? OptionalLong.empty() : OptionalLong.of(sendIndex);
  }
}
