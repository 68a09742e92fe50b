package io.ordercast.tools;

import io.ordercast.ConnectOptions;
import io.ordercast.Connection;
import io.ordercast.Cursor;
import io.ordercast.Event;
import io.ordercast.OrdercastException;
import io.ordercast.ReconnectingConnection;
import io.ordercast.ReconnectingEvent;
import io.ordercast.Service;
import io.ordercast.Start;
import io.ordercast.Target;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/**
 * Runs one connection for the conformance suite. clients/conformance/README.md specifies the
 * commands.
 */
public final class ConformanceDriver {
  private Connection plain;
  private ReconnectingConnection reconnecting;
  private Map<String, List<String>> fields;

  private ConformanceDriver() {}

  /** Answers each line of standard input. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    ConformanceDriver driver = new ConformanceDriver();
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      driver.fields = Json.parseObject(line);
      try {
        System.out.println(ReplyFormatter.formatObject("result", driver.runCommand()));
      } catch (OrdercastException | TimeoutException | IllegalArgumentException error) {
        System.out.println(ReplyFormatter.formatError(error));
      }
    }
  }

  private String getText(String key) {
    return fields.get(key).get(0);
  }

  private int getInteger(String key) {
    return Integer.parseInt(getText(key));
  }

  private Duration getDuration(String key) {
    return fields.containsKey(key)
        ? Duration.ofNanos(Math.round(Double.parseDouble(getText(key)) * 1e9))
        : ChronoUnit.FOREVER.getDuration();
  }

  private ConnectOptions getOptions() {
    var builder = ConnectOptions.builder();
    if (fields.containsKey("socket_path")) {
      builder.socketPath(Path.of(getText("socket_path")));
    }
    builder.receiveOwnMessages(Boolean.parseBoolean(getText("receive_own_messages")));
    if (fields.containsKey("name")) {
      builder.name(getText("name"));
    }
    if (fields.containsKey("receive_limit_bytes")) {
      builder.receiveLimitBytes(getInteger("receive_limit_bytes"));
    }
    return builder
        .resume(fields.containsKey("resume") && Boolean.parseBoolean(getText("resume")))
        .build();
  }

  private Start getStart() {
    return switch (getText("start")) {
      case "now" -> Start.NOW;
      case "oldest" -> Start.OLDEST;
      default -> Start.after(Cursor.parse(getText("start")));
    };
  }

  private List<Target> getTargets() {
    return fields.get("targets").stream()
        .<Target>map(
            text ->
                text.startsWith(Json.OBJECT_MARKER) ? parsePrefix(text) : new Target.Group(text))
        .toList();
  }

  private static Target.Prefix parsePrefix(String text) {
    var prefix = Json.parseObject(text.substring(Json.OBJECT_MARKER.length()));
    return new Target.Prefix(
        prefix.get("prefix").get(0),
        Integer.parseInt(prefix.get("shard_index").get(0)),
        Integer.parseInt(prefix.get("shard_count").get(0)));
  }

  private void flushBehindSend(String group, Duration timeout)
      throws OrdercastException, InterruptedException {
    Thread sender = new Thread(new FutureTask<>(() -> reconnecting.send(group, new byte[0])));
    sender.setDaemon(true);
    sender.start();
    while (sender.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    reconnecting.flush(timeout);
  }

  private Object runCommand() throws OrdercastException, InterruptedException, TimeoutException {
    String command = getText("command");
    Duration timeout = getDuration("timeout");
    switch (command) {
      case "connect":
        plain = Connection.connect(getOptions());
        return plain.getMember();
      case "open":
        plain = null;
        reconnecting = new ReconnectingConnection(getOptions());
        return null;
      case "send":
        Service service = Service.valueOf(getText("service").toUpperCase(Locale.ROOT));
        return sendMessage(
            service, fields.get("groups"), HexFormat.of().parseHex(getText("payload")), timeout);
      case "receive":
        return receiveEvent(timeout).orElseThrow(() -> new TimeoutException("no event arrived"));
      case "get_members":
        String group = getText("group");
        return (plain != null ? plain.getMembers(group) : reconnecting.getMembers(group))
            .orElse(null);
      case "get_fencing_token":
        OptionalLong token = reconnecting.getFencingToken(getText("name"));
        return token.isPresent() ? token.getAsLong() : null;
      case "get_last_cursor":
        return (plain != null ? plain.getLastCursor() : reconnecting.getLastCursor()).orElse(null);
      case "send_messages":
        byte[] payload = new byte[getInteger("payload_bytes")];
        for (int count = getInteger("count"); count > 0; count--) {
          sendMessage(Service.AGREED, fields.get("group"), payload, timeout);
        }
        return null;
      case "receive_messages":
        for (int count = getInteger("count"); count > 0; ) {
          count -= receiveEvent(timeout).orElseThrow() instanceof Event.Message ? 1 : 0;
        }
        return null;
      case "flush_behind_send":
        flushBehindSend(getText("group"), timeout);
        return null;
      case "time_exchange":
        return timeExchange(timeout);
      default:
        if (plain != null) {
          runPlainCommand(command, timeout);
        } else {
          runReconnectingCommand(command, timeout);
        }
        return null;
    }
  }

  private void runPlainCommand(String command, Duration timeout)
      throws OrdercastException, InterruptedException {
    switch (command) {
      case "join" -> plain.join(getText("group"));
      case "leave" -> plain.leave(getText("group"));
      case "subscribe" -> plain.subscribe(getStart(), getTargets());
      case "unsubscribe" -> plain.unsubscribe(parsePrefix(getText("prefix")));
      case "flush" -> plain.flush(timeout);
      case "close" -> plain.close(timeout);
      default -> throw new IllegalStateException("the command " + command + " is unknown");
    }
  }

  private void runReconnectingCommand(String command, Duration timeout)
      throws OrdercastException, InterruptedException {
    switch (command) {
      case "join" -> reconnecting.join(getText("group"));
      case "leave" -> reconnecting.leave(getText("group"));
      case "subscribe" -> reconnecting.subscribe(getStart(), getTargets());
      case "unsubscribe" -> reconnecting.unsubscribe(parsePrefix(getText("prefix")));
      case "flush" -> reconnecting.flush(timeout);
      case "close" -> reconnecting.close(timeout);
      case "join_election" -> reconnecting.joinElection(getText("name"), getDuration("lease"));
      case "leave_election" -> reconnecting.leaveElection(getText("name"));
      default -> throw new IllegalStateException("the command " + command + " is unknown");
    }
  }

  private Long sendMessage(Service service, List<String> groups, byte[] payload, Duration timeout)
      throws OrdercastException, InterruptedException {
    if (plain == null) {
      return reconnecting.send(service, groups, payload, timeout);
    }
    plain.send(service, groups, payload, timeout);
    return null;
  }

  private Optional<? extends ReconnectingEvent> receiveEvent(Duration timeout)
      throws OrdercastException, InterruptedException {
    return plain != null ? plain.receive(timeout) : reconnecting.receive(timeout);
  }

  private double timeExchange(Duration timeout) throws OrdercastException, InterruptedException {
    List<String> groups = fields.get("group");
    byte[] payload = new byte[getInteger("payload_bytes")];
    int batchSize = getInteger("batch_size");
    long startTime = System.nanoTime();
    for (int batchCount = getInteger("batch_count"); batchCount > 0; batchCount--) {
      for (int index = 0; index < batchSize; index++) {
        sendMessage(Service.AGREED, groups, payload, timeout);
      }
      for (int index = 0; index < batchSize; index++) {
        receiveEvent(timeout);
      }
    }
    return (System.nanoTime() - startTime) / 1e9;
  }
}
