// What a user must know before a deal is sent: that the deal may have been entered already, or that
// the send may use up its id without settling. Neither can be undone.

import { partiesOf, partyOf } from "../accounts.js";
import * as format from "../format.js";
import { link } from "../parts.js";
import { contains, deliveryOf, duplicates, movement } from "./duplicates.js";
import { awaitsParty, isOpen } from "./instructions.js";
import { instructionOrNothing } from "./lookup.js";
import { findAlleged, withReference } from "./offers.js";

/** @import { Allegement, Api, Draft, Instruction, Leg, Offer, OfferRequest, Reference, Term } from "../types.js" */
/** @import { Announcement } from "./duplicates.js" */
/**
 * @typedef {object} Caution
 * @property {string} text
 * @property {Reference[]} [trades] The trades that the text speaks of.
 * @property {{text: string, address: string}} [better] A way to enter the deal that has no such risk.
 * @property {string} [waiver] What the user can confirm to send all the same. Without it, nobody can.
 */
/**
 * @typedef {object} Report
 * @property {Caution[]} cautions
 * @property {string} [gap] What was not searched.
 * @property {Term} [term] It is set if the party's own earlier send has fixed it.
 */

/** @type {(leg: Leg) => string} */
const exactly = (leg) =>
  JSON.stringify([movement(leg), leg.kind ?? "KIND_TRANSFER", leg.lot ?? "", leg.memo]);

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
  const agrees = ({ from, legs, omits_legs, names_sides, settle_by }) => {
    const ours = draft.legs.filter((it) => partiesOf(it).includes(from));
    const hasLegs = ours.length === legs.length && contains(ours.map(exactly), legs.map(exactly));
    return (
      (omits_legs ? ours.length > 0 : hasLegs) &&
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
  if (new Set(legs.map((it) => partyOf(it.sender) === party)).size === 1 && !isInstructed && !namesSides) {
    const text =
      `So far ${party} only ${partyOf(legs[0].sender) === party ? "delivers" : "receives"}. If it has a leg ` +
      "with a party that has yet to instruct, wait here or add it under Edit. None can be added later.";
    cautions.push({ text, waiver: "These are all of my legs" });
  }
  return cautions;
}

/**
 * A side with a mandate from the party can submit the deal too. Nothing pairs two such trades, and neither node
 * hears of the other's in time. So of the sides that could, only the one whose name sorts first may.
 *
 * @param {Api} api
 * @param {string} party
 * @param {Draft} draft
 * @param {boolean} isRepeat
 * @param {AbortSignal} [signal]
 * @returns {Promise<Caution[]>}
 */
async function rivalSubmitters(api, party, { sides, legs }, isRepeat, signal) {
  const needs = legs.flatMap(({ sender, receiver, instrument }) =>
    [[sender, "RIGHT_SEND"], [receiver, "RIGHT_RECEIVE"]]
      .filter(([account]) => partyOf(account) === party)
      .map(([, right]) => ({ instrument, right })),
  );
  /** @param {string} grantee */
  const ifTrusted = async (grantee) => {
    /** @type {{mandates: {instruments: string[], rights: string[]}[]}} */
    const { mandates } = await api.call("mandates", { grantor: party, grantee }, signal);
    const mayAll = needs.every(({ instrument, right }) =>
      mandates.some((it) => it.instruments.includes(instrument) && it.rights.includes(right)),
    );
    return mandates.length && mayAll ? [grantee] : [];
  };
  const rivals = (await Promise.all(sides.filter((it) => it !== party).map(ifTrusted))).flat();
  if (!rivals.length) return [];
  const names = format.list(rivals);
  const risk = `${names} may submit this deal too, under ${party}'s mandate. Both would then settle, with no warning.`;
  const advice = "An offer pairs with one of the counterparty's, and so settles once.";
  const better = { text: "Enter it as an offer", address: link("offer") };
  const [first] = [...rivals].sort();
  return first < party && !isRepeat
    ? [{ text: `${risk} So only ${first} can submit it here, as its name comes first. ${advice}`, better }]
    : [{ text: `${risk} ${advice}`, better, waiver: `${names} will not submit it` }];
}

/**
 * The outcome of such a trade would blame a lack of funds, since others must not learn of a freeze.
 *
 * @param {Api} api
 * @param {string} party
 * @param {Draft} draft
 * @param {AbortSignal} [signal]
 * @returns {Promise<Caution[]>}
 */
async function ownFreezes(api, party, { legs }, signal) {
  const [own] = (await api.call("accounts", { party, account: party }, signal)).accounts;
  const debited = legs.filter((it) => it.sender === party).map((it) => it.instrument);
  const frozen = debited.filter((it) => own.state === "STATE_FROZEN" || own.frozen_instruments.includes(it));
  if (!frozen.length) return [];
  const what = own.state === "STATE_FROZEN" ? `The account ${party}` : `${format.list([...new Set(frozen)])} in ${party}`;
  return [{ text: `${what} is frozen, so this trade would abort.`, waiver: "Send it all the same" }];
}

/** @type {(party: string, draft: Draft) => Draft & {submitter: string}} */
export const dealOf = (party, draft) => ({
  ...draft,
  submitter: draft.way === "mandates" ? party : draft.coordinator,
});

/**
 * @param {Api} api
 * @param {string} party
 * @param {Draft} draft
 * @param {boolean} isRepeat Whether this tab may have sent it already.
 * @param {Announcement[]} [rivals]
 * @param {AbortSignal} [signal]
 * @returns {Promise<Report>}
 */
export async function examine(api, party, draft, isRepeat, rivals, signal) {
  const { cautions, gap } = await duplicates(api, party, { ...dealOf(party, draft), rivals }, isRepeat, signal);
  if (draft.way === "mandates") {
    cautions.push(...(await rivalSubmitters(api, party, draft, isRepeat, signal)));
    return { cautions: isRepeat ? cautions : [...cautions, ...(await ownFreezes(api, party, draft, signal))], gap };
  }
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

/**
 * @param {Api} api
 * @param {OfferRequest} offer
 * @param {Offer | undefined} alleged What it answers.
 * @param {boolean} isRepeat Whether this tab may have sent it already.
 * @param {Announcement[]} [rivals]
 * @param {AbortSignal} [signal]
 * @returns {Promise<Report>}
 */
export async function examineOffer(api, offer, alleged, isRepeat, rivals, signal) {
  const { party, reference, counterparty } = offer;
  const [onFile] = await withReference(api, party, reference, signal);
  if (onFile && isRepeat) return { cautions: [], term: { settle_by: onFile.settle_by } };
  if (onFile) {
    const trades = [{ submitter: "", trade_id: reference, status: onFile.state, isOffer: true }];
    return { cautions: [{ text: "This reference has been used. A new deal needs a new one.", trades }] };
  }
  if (alleged && !(await findAlleged(api, { party, counterparty }, alleged.number, signal))) {
    const text = "That offer is no longer alleged: it has been matched, changed or withdrawn.";
    return { cautions: [{ text }] };
  }
  return offerDuplicates(api, offer, alleged, isRepeat, rivals, signal);
}

/**
 * @param {Api} api
 * @param {OfferRequest} offer
 * @param {Offer | undefined} alleged
 * @param {boolean} isRepeat
 * @param {Announcement[]} [rivals]
 * @param {AbortSignal} [signal]
 * @returns {Promise<Report>}
 */
export function offerDuplicates(api, offer, alleged, isRepeat, rivals, signal) {
  const { party, reference, counterparty } = offer;
  // If both sides have entered the deal and one has slipped, each finds the other's offer alleged.
  /** @param {Offer} it */
  const resembles = (it) =>
    !!alleged &&
    it.counterparty === counterparty &&
    it.direction === offer.direction &&
    (it.instrument === offer.instrument ||
      it.quantity === offer.quantity ||
      (!!it.currency && it.cash_amount === offer.cash_amount));
  return duplicates(api, party, { id: reference, legs: deliveryOf(offer), resembles, rivals }, isRepeat, signal);
}
