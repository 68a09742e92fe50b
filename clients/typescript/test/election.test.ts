import assert from "node:assert/strict";
import { test } from "node:test";
import { Election } from "../src/election.js";
import { Member, Message, type Service, type TermChange, View } from "../src/index.js";
import { LeaseClock } from "../src/lease-clock.js";
import { encodeInteger } from "./mock-daemon.js";

const OWN = new Member(1n, "own@d", false);
const RIVAL = new Member(2n, "rival@d", false);
const LEASE_MS = 600;

/** A candidate that has received its join view at time 0. */
class Candidate {
  readonly changes: TermChange[] = [];
  readonly election = new Election("e", LEASE_MS, (change) => this.changes.push(change));

  constructor() {
    this.election.handleView(new View(1n, 1n, "join", "e#election", [OWN], [RIVAL, OWN]), OWN.connectionId, 0);
  }

  /** Returns the service and the token of the message that is due. */
  advanceTime(now: number): [Service, bigint] | undefined {
    let message: [Service, bigint] | undefined;
    this.election.handleTime(now, (payload, service) => {
      message = [service, payload.readBigUInt64LE()];
      return true;
    });
    return message;
  }

  deliverMessage(sender: Member, token: number, now: number): void {
    const payload = Buffer.concat([encodeInteger(token, 8), encodeInteger(token === 0 ? 0 : LEASE_MS, 4)]);
    this.election.handleMessage(new Message(1n, 2n, sender, "safe", ["e#election"], payload), OWN.connectionId, now);
  }
}

test("a term ends 0.9 leases after the send of its claim, and a late renewal does not resume it", () => {
  const candidate = new Candidate();
  assert.deepEqual([candidate.advanceTime(599), candidate.advanceTime(600)], [undefined, ["safe", 1n]]);
  candidate.deliverMessage(OWN, 64, 650);
  assert.deepEqual(candidate.advanceTime(700), ["agreed", 64n]);
  assert.deepEqual([candidate.election.getToken(1139), candidate.election.getToken(1140)], [64n, undefined]);
  candidate.deliverMessage(OWN, 64, 1150);
  assert.equal(candidate.election.getToken(1150), undefined);
  assert.deepEqual(
    candidate.changes.map((change) => change.type),
    ["elected", "deposed"],
  );
});

test("a claim behind a rival's message fails and is released, unless the rival has released its only one", () => {
  for (const [rivalTokens, expectedToken] of [
    [[64], undefined],
    [[64, 0], 128n],
    [[64, 64, 0], undefined],
  ] as const) {
    const candidate = new Candidate();
    candidate.advanceTime(600);
    for (const token of rivalTokens) candidate.deliverMessage(RIVAL, token, 610);
    candidate.deliverMessage(OWN, 128, 620);
    assert.equal(candidate.election.getToken(620), expectedToken);
    assert.deepEqual(candidate.advanceTime(620), expectedToken === undefined ? ["agreed", 0n] : undefined);
  }
});

test("the claim after a late one is agreed, with a reserved token", () => {
  const candidate = new Candidate();
  candidate.advanceTime(600);
  candidate.deliverMessage(OWN, 64, 1200);
  assert.deepEqual([candidate.advanceTime(1799), candidate.advanceTime(1800)], [undefined, ["agreed", 65n]]);
});

test("the lease clock counts a system suspension, but not a step of the wall clock", () => {
  const times = { monotonic: 0, wall: 1e12, uptime: 5000 };
  const clock = new LeaseClock({
    readMonotonicTime: () => times.monotonic,
    readWallTime: () => times.wall,
    readUptime: () => times.uptime,
  });
  const startTime = clock.readTime();
  Object.assign(times, { monotonic: 100, wall: times.wall + 60_100, uptime: 5100 });
  assert.equal(clock.readTime() - startTime, 100);
  Object.assign(times, { wall: times.wall + 3000, uptime: 8100 });
  assert.equal(clock.readTime() - startTime, 3100);
});
