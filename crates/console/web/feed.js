// One party's latest outcomes, and its figures for each second of the log's time.

import { sleep } from "./api.js";
import { millisecondsBetween } from "./format.js";
import { usePolled } from "./parts.js";
import { useEffect, useMemo, useState } from "./vendor/hooks.js";

export const WINDOW_SECONDS = 120;
export const KEPT_UPDATES = 50;
const FIRST_PAGE_SIZE = 1000;
const REDRAW_MS = 500;
/** What is older than this is not shown as current. */
export const STALE_MS = 2000;

const secondOf = (offset) => Math.floor(Number(offset) / 1e6);

class History {
  /** Newest first. */
  updates = [];
  /** A second that is absent is not known, which is not the same as a quiet one. */
  seconds = new Map();

  constructor({ updates, offset, next_page_token }) {
    const known = next_page_token ? secondOf(updates.at(-1).offset) + 1 : 0;
    this.now = Math.max(known, secondOf(offset) - WINDOW_SECONDS) - 1;
    this.add({ updates: updates.toReversed(), offset });
  }

  add({ updates, offset }) {
    this.now = Math.max(this.now, secondOf(offset) - WINDOW_SECONDS - 1);
    while (this.now < secondOf(offset)) {
      this.seconds.set(++this.now, { committed: 0, aborted: 0, waits: [] });
    }
    forgetBefore(this.seconds, this.now - WINDOW_SECONDS);
    for (const update of updates) {
      const second = this.seconds.get(secondOf(update.offset));
      if (!second) continue;
      second[update.status === "STATUS_COMMITTED" ? "committed" : "aborted"]++;
      second.waits.push(millisecondsBetween(update.requested_at, update.offset));
    }
    this.updates = [...updates.toReversed(), ...this.updates].slice(0, KEPT_UPDATES);
    this.offset = offset;
  }
}

function forgetBefore(seconds, first) {
  for (const second of seconds.keys()) if (second < first) seconds.delete(second);
}

/** Whoever waits for `nextChange` is woken by `announce`. */
export function changes() {
  let wake, next;
  return {
    nextChange: () => (next ??= new Promise((resolve) => (wake = resolve))),
    announce: () => (wake?.(), (next = undefined)),
  };
}

/**
 * A result whose data is the party's `History`, and whose `nextChange` waits for news of an instruction.
 * After any break it starts again from a listing.
 */
export function useHistory({ api, party }) {
  const live = useMemo(changes, [party]);
  const [, redraw] = useState();
  useEffect(() => {
    const stop = new AbortController();
    const timer = setInterval(() => redraw({}), REDRAW_MS);
    (async () => {
      while (!stop.signal.aborted) {
        try {
          const page = await api.call(
            "updates",
            { party, page_size: FIRST_PAGE_SIZE },
            stop.signal,
          );
          redraw(Object.assign(live, { data: new History(page), problem: undefined }));
          // The stream does not bring what changed before it began.
          live.announce();
          for await (const batch of api.follow(
            "updates",
            { party, after: page.offset, allegements: true, instructions: true, offers: true },
            stop.signal,
          )) {
            live.data.add(batch);
            const { instructions, allegements, offers } = batch;
            if (instructions.length || allegements.length || offers.length) live.announce();
          }
        } catch (problem) {
          live.problem = problem;
          live.announce();
        }
        await sleep(1000);
      }
    })();
    return () => (stop.abort(), clearInterval(timer));
  }, [party]);
  return live;
}

/**
 * A result whose data is how far the node is behind the log: now, and in each recent second. A node
 * that is cut off does not know how far the log has got, so the time that it stands still counts too.
 * So does the time for which it has not answered. `isBehind` says that what it last showed is stale.
 */
export function useLag({ api, party }) {
  const sample = async (signal, before = { seconds: new Map() }) => {
    const { offset, lag_ms, now: clock } = await api.call("offset", {}, signal);
    const movedAt = offset === before.offset ? before.movedAt : performance.now();
    const stillMs = Math.max(performance.now() - movedAt, millisecondsBetween(offset, clock));
    const lagMs = Math.max(lag_ms, Math.floor(stillMs));
    const [now, seconds] = [secondOf(Number(offset) + lagMs * 1000), before.seconds];
    seconds.set(now, Math.max(lagMs, seconds.get(now) ?? 0));
    forgetBefore(seconds, now - WINDOW_SECONDS);
    return { offset, movedAt, lagMs, now, seconds, sampledAt: performance.now() };
  };
  let { data, problem } = usePolled(sample, [party], 700);
  const ageMs = performance.now() - data?.sampledAt;
  if (ageMs > STALE_MS) {
    data = { ...data, lagMs: data.lagMs + ageMs, now: data.now + Math.floor(ageMs / 1000) };
  }
  return { data, problem, isBehind: data?.lagMs > STALE_MS };
}
