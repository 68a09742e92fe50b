package io.ordercast.tools;

import io.ordercast.ConnectOptions;
import io.ordercast.Connection;
import io.ordercast.Event;
import io.ordercast.OrdercastException;
import io.ordercast.ReconnectingConnection;
import io.ordercast.ReconnectingEvent;
import io.ordercast.Service;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;

/** Times one operation, and prints the seconds. See "Interfaces" in docs/internals/benchmark.md. */
public final class MeasureClient {
  private static final String GROUP = "measure";
  private static final long WARM_UP_NANOS = 2_000_000_000;

  /** A plain or a resuming connection. */
  private static final class Client implements AutoCloseable {
    private final Connection plain;
    private final ReconnectingConnection resuming;

    Client(ConnectOptions options, boolean resumes)
        throws OrdercastException, InterruptedException {
      plain = resumes ? null : Connection.connect(options);
      resuming = resumes ? new ReconnectingConnection(options) : null;
      if (resumes && resuming.receive() instanceof ReconnectingEvent.ConnectFailed failure) {
        throw failure.cause();
      }
    }

    void join(String group) throws OrdercastException, InterruptedException {
      if (plain != null) {
        plain.join(group);
      } else {
        resuming.join(group);
      }
    }

    void send(Service service, List<String> groups, byte[] payload)
        throws OrdercastException, InterruptedException {
      if (plain != null) {
        plain.send(service, groups, payload);
      } else {
        resuming.send(service, groups, payload);
      }
    }

    void flush() throws OrdercastException, InterruptedException {
      if (plain != null) {
        plain.flush();
      } else {
        resuming.flush();
      }
    }

    ReconnectingEvent receive() throws OrdercastException, InterruptedException {
      ReconnectingEvent event = plain != null ? plain.receive() : resuming.receive();
      return event instanceof Event.Progress ? receive() : event;
    }

    @Override
    public void close() throws OrdercastException {
      if (plain != null) {
        plain.close();
      } else {
        resuming.close();
      }
    }
  }

  private final boolean resumes;
  private final ConnectOptions options;
  private final Service service;
  private final byte[] payload;
  private final int count;

  private MeasureClient(String[] arguments) {
    resumes = arguments.length > 6;
    options =
        ConnectOptions.builder()
            .socketPath(Path.of(arguments[0]))
            .receiveLimitBytes(64 << 20)
            .resume(resumes)
            .build();
    service = Service.valueOf(arguments[3]);
    payload = new byte[Integer.parseInt(arguments[4])];
    count = Integer.parseInt(arguments[5]);
  }

  /**
   * Takes {@code SOCKET_PATH java round-trip|send|receive|join AGREED|SAFE PAYLOAD_BYTES COUNT
   * [resume]}.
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
    try (Client connection = new Client(options, resumes)) {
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
    try (Client sender = new Client(options, resumes)) {
      sendMessages(sender, group);
    }
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId) - startNanos;
  }

  private void sendMessages(Client connection, String group)
      throws OrdercastException, InterruptedException {
    for (int index = 0; index < count; index++) {
      connection.send(service, List.of(group), payload);
    }
    connection.flush();
  }

  private void receiveEvents(Client connection) throws OrdercastException, InterruptedException {
    for (int index = 0; index < count; index++) {
      connection.receive();
    }
  }

  private void joinGroups(Client connection, String prefix)
      throws OrdercastException, InterruptedException {
    for (int index = 0; index < count; index++) {
      connection.join(prefix + "/" + index);
    }
    receiveEvents(connection);
  }

  private void exchangeMessages(Client connection, String group)
      throws OrdercastException, InterruptedException {
    for (int index = 0; index < count; index++) {
      connection.send(service, List.of(group), payload);
      connection.receive();
    }
  }
}
