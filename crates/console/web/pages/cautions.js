// What a user must know before a trade is sent: that the deal may have been entered already, or that
// the send may use up its id without settling. Neither can be undone.

import * as format from "../format.js";
import { awaitsParty, isOpen, legsOf } from "./instructions.js";
import { instructionOrNothing, tradesById } from "./lookup.js";

/** @import { Allegement, Api, Draft, Instruction, Leg, Reference, Term } from "../types.js" */
/**
 * @typedef {object} Caution
 * @property {string} text
 * @property {Reference[]} [trades] The trades that the text speaks of.
 * @property {string} [waiver] What the user can confirm to send all the same. Without it, nobody can.
 */

const PAGE_SIZE = 1000;
const MOST_PAGES = 5;
const HAS_SETTLED = /_(COMMITTED|SETTLED)$/;
const MAY_SETTLE = /_(COMMITTED|SETTLED|IN_FLIGHT|PENDING|ALLEGED|UNMATCHED|MISMATCHED)$/;

/** @type {(leg: Leg) => string} */
const movement = (leg) => JSON.stringify([leg.sender, leg.receiver, leg.instrument, leg.amount]);

/** @type {(leg: Leg) => string} */
const exactly = (leg) =>
  JSON.stringify([movement(leg), leg.kind ?? "KIND_TRANSFER", leg.lot ?? "", leg.memo]);

/**
 * Whether `whole` has every item of `part`, each as often.
 *
 * @param {string[]} whole
 * @param {string[]} part
 * @returns {boolean}
 */
function contains(whole, part) {
  /** @type {(items: string[], item: string) => number} */
  const count = (items, item) => items.filter((it) => it === item).length;
  return part.every((item) => count(part, item) <= count(whole, item));
}

/**
 * Two people seldom write one memo, and a party may have been told of only some of its legs.
 *
 * @param {Leg[]} legs
 * @param {Leg[]} others
 * @returns {boolean}
 */
function mayBeOneDeal(legs, others) {
  const [ours, theirs] = [legs.map(movement), others.map(movement)];
  return ours.length > 0 && theirs.length > 0 && (contains(ours, theirs) || contains(theirs, ours));
}

/**
 * @param {Api} api
 * @param {string} party
 * @param {AbortSignal} [signal]
 * @returns {Promise<{instructions: Instruction[], isAll: boolean}>}
 */
async function openInstructions(api, party, signal) {
  const instructions = [];
  for (let pages = 1, page_token = ""; ; pages++) {
    const request = { party, page_token, page_size: PAGE_SIZE };
    const page = await api.call("instructions", request, signal);
    instructions.push(...page.instructions);
    page_token = page.next_page_token;
    if (!page_token || pages === MOST_PAGES) return { instructions, isAll: !page_token };
  }
}

/**
 * @param {Api} api
 * @param {string} party
 * @param {Draft} draft
 * @param {boolean} isRepeat
 * @param {AbortSignal} [signal]
 * @returns {Promise<{cautions: Caution[], gap?: string}>}
 */
async function duplicates(api, party, draft, isRepeat, signal) {
  // These are read in the order of a trade's life, so that one which moves on meanwhile is still met.
  const open = await openInstructions(api, party, signal);
  const inFlight = await api.call("trades-in-flight", { party }, signal);
  const { updates } = await api.call("updates", { party, page_size: PAGE_SIZE }, signal);
  const namesakes = await tradesById(api, party, draft.id, signal);

  // A node takes the same terms under a used id for a retry, and answers with the earlier outcome.
  const submitter = draft.way === "mandates" ? party : draft.coordinator;
  const earlier = namesakes.trades.find((it) => it.submitter === submitter);
  if (earlier && HAS_SETTLED.test(earlier.status) && !isRepeat) {
    const text = "This id has settled already, so nothing more would move. A new deal needs a new id.";
    return { cautions: [{ text, trades: [earlier] }] };
  }

  /** @type {(Reference & {legs: Leg[]})[]} */
  const recent = [
    ...open.instructions.map((it) => ({
      submitter: it.coordinator,
      trade_id: it.trade_id,
      status: it.state,
      legs: legsOf(it),
    })),
    ...inFlight.trades.map((/** @type {object} */ it) => ({ ...it, status: "STATUS_PENDING" })),
    ...updates,
  ];
  const alike = [...recent.filter((it) => mayBeOneDeal(draft.legs, it.legs)), ...namesakes.trades];
  const byKey = new Map(alike.map((it) => [`${it.submitter} ${it.trade_id}`, it]));
  byKey.delete(`${submitter} ${draft.id}`);
  const trades = [...byKey.values()].filter((it) => MAY_SETTLE.test(it.status));

  const text =
    "This deal may have been entered already, and would then settle twice. To settle it once, keep " +
    "one entry and have any other cancelled. These have the same id, or move the same amounts:";
  const compared = format.amount(open.instructions.length);
  return {
    cautions: trades.length ? [{ text, trades, waiver: "It will not settle twice" }] : [],
    gap: open.isAll
      ? undefined
      : `Only the first ${compared} open instructions were searched for the same amounts.`,
  };
}

/**
 * Where the draft disagrees with what the others have instructed under its own id.
 *
 * @param {string} party
 * @param {Draft} draft
 * @param {Instruction} onFile
 * @returns {Caution[]}
 */
function disagreements(party, draft, onFile) {
  /** @type {(it: Allegement) => boolean} */
  const agrees = ({ from, legs, names_sides, settle_by }) => {
    const ours = draft.legs.filter((it) => [it.sender, it.receiver].includes(from));
    return (
      ours.length === legs.length &&
      contains(ours.map(exactly), legs.map(exactly)) &&
      (!legs.length || names_sides === draft.namesSides) &&
      (settle_by === "0") === (draft.term?.settle_by === "0") &&
      (draft.coordinator !== party || draft.sides.includes(from))
    );
  };
  /** @type {(it: Allegement) => Caution[]} */
  const caution = (it) => {
    if (it.withdrawn) {
      const isNeeded = [...draft.sides, draft.coordinator].includes(it.from);
      const text = `${it.from} has withdrawn, so this id can never settle. All sides need a new one.`;
      return isNeeded ? [{ text }] : [];
    }
    const text = `${it.from} has instructed other terms under this id, so these will not match.`;
    const trades = [{ submitter: draft.coordinator, trade_id: draft.id, status: onFile.state }];
    return agrees(it) ? [] : [{ text, trades, waiver: `Differ from ${it.from}` }];
  };
  return isOpen(onFile) ? onFile.allegements.flatMap(caution) : [];
}

/**
 * A match is made of what has been heard so far, and no node knows whether more is to come. A user who
 * names every side has had to say so.
 *
 * @param {string} party
 * @param {Draft} draft
 * @returns {Caution[]}
 */
function omissions(party, { coordinator, sides, legs, namesSides, isCoordinated, isInstructed }) {
  const cautions = [];
  if (sides.length < 2) {
    const text =
      `Only ${format.list(sides)} has instructed so far, and a trade needs another side. Wait here ` +
      "until the others have instructed, or name them under Edit.";
    return [{ text }];
  }
  if (coordinator === party && !isCoordinated && !namesSides) {
    const text =
      "No side can be added later, and without one the trade cannot settle. If another has yet to " +
      "instruct, wait here or name it under Edit.";
    cautions.push({ text, waiver: `${format.list(sides)} are all of its sides` });
  }
  if (new Set(legs.map((it) => it.sender === party)).size === 1 && !isInstructed && !namesSides) {
    const text =
      `So far ${party} only ${legs[0].sender === party ? "delivers" : "receives"}. If it has a leg ` +
      "with a party that has yet to instruct, wait here or add it under Edit. None can be added later.";
    cautions.push({ text, waiver: "These are all of my legs" });
  }
  return cautions;
}

/**
 * The `term` is set if the party's own earlier send has fixed it. The `gap` says what was not searched.
 *
 * @param {Api} api
 * @param {string} party
 * @param {Draft} draft
 * @param {boolean} isRepeat Whether this tab may have sent it already.
 * @param {AbortSignal} [signal]
 * @returns {Promise<{cautions: Caution[], gap?: string, term?: Term}>}
 */
export async function examine(api, party, draft, isRepeat, signal) {
  const { cautions, gap } = await duplicates(api, party, draft, isRepeat, signal);
  if (draft.way === "mandates") return { cautions, gap };
  if (draft.isMatch) cautions.push(...omissions(party, draft));

  const onFile = await instructionOrNothing(api, party, draft.coordinator, draft.id, signal);
  if (draft.isMatch && !isRepeat && !(onFile && awaitsParty(onFile))) {
    const text = `It no longer awaits ${party}: it has been answered or withdrawn, or has expired.`;
    return { cautions: [{ text }] };
  }
  if (!onFile) return { cautions, gap };
  cautions.push(...disagreements(party, draft, onFile));
  const { state, settle_by, expires_at } = onFile;
  return { cautions, gap, term: state === "STATE_ALLEGED" ? undefined : { settle_by, expires_at } };
}
