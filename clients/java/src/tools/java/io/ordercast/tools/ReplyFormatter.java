package io.ordercast.tools;

import io.ordercast.ClosingException;
import io.ordercast.ConnectFailedException;
import io.ordercast.Cursor;
import io.ordercast.DaemonLostException;
import io.ordercast.DaemonSilentException;
import io.ordercast.DisconnectedException;
import io.ordercast.Event;
import io.ordercast.LeaseDeniedException;
import io.ordercast.Member;
import io.ordercast.NotConnectedException;
import io.ordercast.OrdercastTimeoutException;
import io.ordercast.OutcomeUnknownException;
import io.ordercast.ReconnectingEvent;
import io.ordercast.RefusedException;
import io.ordercast.RejectedException;
import io.ordercast.SendDeniedException;
import io.ordercast.Target;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeoutException;

/** Formats the library's results as clients/conformance/README.md specifies. */
final class ReplyFormatter {
  private static final Map<Class<?>, String> ERROR_NAMES =
      Map.ofEntries(
          Map.entry(RefusedException.class, "refused"),
          Map.entry(SendDeniedException.class, "send_denied"),
          Map.entry(DisconnectedException.class, "disconnected"),
          Map.entry(RejectedException.class, "rejected"),
          Map.entry(DaemonLostException.class, "daemon_lost"),
          Map.entry(DaemonSilentException.class, "daemon_silent"),
          Map.entry(ClosingException.class, "closing"),
          Map.entry(NotConnectedException.class, "not_connected"),
          Map.entry(OutcomeUnknownException.class, "outcome_unknown"),
          Map.entry(ConnectFailedException.class, "connect"),
          Map.entry(OrdercastTimeoutException.class, "timeout"),
          Map.entry(TimeoutException.class, "timeout"),
          Map.entry(LeaseDeniedException.class, "invalid_argument"),
          Map.entry(IllegalArgumentException.class, "invalid_argument"));

  private ReplyFormatter() {}

  static String formatObject(Object... fields) {
    return Json.formatObject(ReplyFormatter::formatValue, fields);
  }

  static String formatError(Exception error) {
    Object reason = null;
    if (error instanceof RefusedException refusal) {
      reason = refusal.getReason();
    } else if (error instanceof RejectedException rejection) {
      reason = rejection.getReason();
    } else if (error instanceof DisconnectedException notice) {
      reason = notice.getReason();
    } else if (error instanceof OutcomeUnknownException outcome) {
      reason = outcome.getUnknownSends();
    }
    String name = ERROR_NAMES.getOrDefault(error.getClass(), "other");
    return formatObject("error", name, "reason", reason, "message", error.getMessage());
  }

  private static String formatValue(Object value) {
    if (value instanceof String || value instanceof Cursor) {
      return Json.formatString(value.toString());
    } else if (value instanceof Long number) {
      return Long.toUnsignedString(number);
    } else if (value instanceof Enum<?> constant) {
      return Json.formatString(constant.name().toLowerCase(Locale.ROOT));
    } else if (value instanceof byte[] bytes) {
      return "\"" + HexFormat.of().formatHex(bytes) + "\"";
    } else if (value instanceof List<?> list) {
      return list.stream().map(ReplyFormatter::formatValue).toList().toString();
    } else if (value instanceof Exception error) {
      return formatError(error);
    } else if (value instanceof Member member) {
      return formatObject(
          "connection_id",
          member.connectionId(),
          "name",
          member.name(),
          "is_suspended",
          member.isSuspended(),
          "direct_address",
          member.getDirectAddress());
    } else if (value instanceof Target.Prefix prefix) {
      return formatObject(
          "prefix",
          prefix.text(),
          "shard_index",
          prefix.shardIndex(),
          "shard_count",
          prefix.shardCount());
    } else if (value instanceof ReconnectingEvent event) {
      return formatEvent(event);
    }
    return String.valueOf(value);
  }

  /** The keys are the record's components in snake case, and the parts of a cursor. */
  private static String formatEvent(ReconnectingEvent event) {
    List<Object> fields =
        new ArrayList<>(List.of("type", toSnakeCase(event.getClass().getSimpleName())));
    try {
      for (var component : event.getClass().getRecordComponents()) {
        fields.addAll(
            List.of(toSnakeCase(component.getName()), component.getAccessor().invoke(event)));
      }
    } catch (ReflectiveOperationException error) {
      throw new AssertionError("the events are public records", error);
    }
    if (event instanceof Event.Message message) {
      fields.addAll(List.of("position", message.cursor().position()));
    } else if (event instanceof Event.View view) {
      fields.addAll(
          List.of("position", view.cursor().position(), "generation", view.cursor().generation()));
    }
    return formatObject(fields.toArray());
  }

  private static String toSnakeCase(String name) {
    return name.replaceAll("(?<=.)([A-Z])", "_$1").toLowerCase(Locale.ROOT);
  }
}
