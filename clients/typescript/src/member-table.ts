/** The members of each joined group, as of the last event that the application has received. */

import { isRemoval, type Member, type ReconnectingEvent, type View } from "./events.js";

export class MemberTable {
  readonly #groups = new Map<string, Map<bigint, Member>>();

  /** A reconnecting connection learns `ownId` from each `connected` event. */
  constructor(private ownId?: bigint) {}

  getMembers(group: string): Member[] | undefined {
    const members = this.#groups.get(group);
    return members && [...members.values()].sort((left, right) => (left.connectionId < right.connectionId ? -1 : 1));
  }

  applyEvent(event: ReconnectingEvent): void {
    if (event.type === "view") this.#applyView(event);
    else if (event.type === "connected") this.ownId = event.member.connectionId;
    else if (event.type === "connection_lost") this.#groups.clear();
  }

  #applyView(view: View): void {
    if (view.snapshot.length > 0) {
      this.#groups.set(view.group, new Map(view.snapshot.map((member) => [member.connectionId, member])));
      return;
    }
    const members = this.#groups.get(view.group);
    for (const member of view.changed) {
      if (!isRemoval(view.cause)) members?.set(member.connectionId, member);
      else if (member.connectionId === this.ownId) this.#groups.delete(view.group);
      else members?.delete(member.connectionId);
    }
  }
}
