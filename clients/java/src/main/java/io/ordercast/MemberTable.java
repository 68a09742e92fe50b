package io.ordercast;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The members of each joined group, as of the last event that the application has received. */
final class MemberTable {
  private final Map<String, Map<Long, Member>> groups = new HashMap<>();
  private long ownId;

  Optional<List<Member>> getMembers(String group) {
    return Optional.ofNullable(groups.get(group)).map(members -> List.copyOf(members.values()));
  }

  void startConnection(Member member) {
    ownId = member.connectionId();
  }

  /** It is idempotent, so a caller can repeat it after an {@link OutOfMemoryError}. */
  void applyEvent(ReconnectingEvent event) {
    if (event instanceof Event.View view) {
      applyView(view);
    } else if (event instanceof ReconnectingEvent.Connected connected) {
      startConnection(connected.member());
    } else if (event instanceof ReconnectingEvent.ConnectionLost) {
      groups.clear();
    }
  }

  private void applyView(Event.View view) {
    Map<Long, Member> members =
        groups.computeIfAbsent(view.group(), group -> new TreeMap<>(Long::compareUnsigned));
    for (Member changed : view.snapshot().isEmpty() ? view.changed() : view.snapshot()) {
      if (view.cause().isRemoval()) {
        members.remove(changed.connectionId());
      } else {
        members.put(changed.connectionId(), changed);
      }
    }
    if (!members.containsKey(ownId)) {
      groups.remove(view.group());
    }
  }
}
