package io.ordercast.tools;

import io.ordercast.ConnectOptions;
import io.ordercast.Connection;
import io.ordercast.OrdercastException;
import io.ordercast.Service;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;

/** Times one operation, and prints the seconds. See "Interfaces" in docs/benchmark.md. */
public final class MeasureClient {
  private static final String GROUP = "measure";
  private static final long WARM_UP_NANOS = 2_000_000_000;

  private final ConnectOptions options;
  private final Service service;
  private final byte[] payload;
  private final int count;

  private MeasureClient(String[] arguments) {
    options =
        ConnectOptions.builder()
            .socketPath(Path.of(arguments[0]))
            .receiveLimitBytes(64 << 20)
            .build();
    service = Service.valueOf(arguments[3]);
    payload = new byte[Integer.parseInt(arguments[4])];
    count = Integer.parseInt(arguments[5]);
  }

  /**
   * Takes {@code SOCKET_PATH java round-trip|send|receive|join AGREED|SAFE PAYLOAD_BYTES COUNT}.
   */
  public static void main(String[] arguments) throws OrdercastException, InterruptedException {
    MeasureClient client = new MeasureClient(arguments);
    // The warm-up loads and compiles the classes, and grows the heap.
    long startTime = System.nanoTime();
    while (System.nanoTime() - startTime < WARM_UP_NANOS) {
      client.timeOperation(arguments[2], "warm-up");
    }
    System.out.println(client.timeOperation(arguments[2], GROUP) / 1e9);
  }

  /** Returns nanoseconds. */
  private long timeOperation(String operation, String group)
      throws OrdercastException, InterruptedException {
    try (Connection connection = Connection.connect(options)) {
      if (operation.equals("round-trip") || operation.equals("receive")) {
        connection.join(group);
        connection.receive();
      }
      long readAheadNanos = operation.equals("receive") ? timeReadAhead(group) : 0;
      long startTime = System.nanoTime();
      switch (operation) {
        case "send" -> sendMessages(connection, group);
        case "receive" -> receiveEvents(connection);
        case "join" -> joinGroups(connection, group);
        case "round-trip" -> exchangeMessages(connection, group);
        default -> throw new IllegalArgumentException("the operation " + operation + " is unknown");
      }
      return System.nanoTime() - startTime + readAheadNanos;
    }
  }

  /**
   * Sends the messages, and returns the CPU time in which the receiver's I/O thread has meanwhile
   * read them.
   */
  private long timeReadAhead(String group) throws OrdercastException, InterruptedException {
    long threadId =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals("ordercast-io"))
            .mapToLong(Thread::getId)
            .max()
            .orElseThrow();
    long startNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId);
    try (Connection sender = Connection.connect(options)) {
      sendMessages(sender, group);
    }
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId) - startNanos;
  }

  private void sendMessages(Connection connection, String group)
      throws OrdercastException, InterruptedException {
    for (int index = 0; index < count; index++) {
      connection.send(service, List.of(group), payload);
    }
    connection.flush();
  }

  private void receiveEvents(Connection connection)
      throws OrdercastException, InterruptedException {
    for (int index = 0; index < count; index++) {
      connection.receive();
    }
  }

  private void joinGroups(Connection connection, String prefix)
      throws OrdercastException, InterruptedException {
    for (int index = 0; index < count; index++) {
      connection.join(prefix + "/" + index);
    }
    receiveEvents(connection);
  }

  private void exchangeMessages(Connection connection, String group)
      throws OrdercastException, InterruptedException {
    for (int index = 0; index < count; index++) {
      connection.send(service, List.of(group), payload);
      connection.receive();
    }
  }
}
