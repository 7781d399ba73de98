// One offer: its terms, what it waits for, what has settled, and the controls that its party can change.

import { businessDay, dateAt, faultOfLastDay } from "../days.js";
import { quantity } from "../directory.js";
import { CheckedInput } from "../fields.js";
import * as format from "../format.js";
import { GuardedButton } from "../guard.js";
import { Card, Heading, Loaded, Movements, Table, TradeLink, fromAddress, html, link, useFollowed, usePolled } from "../parts.js";
import { SendProblem, newChangeId, useSend } from "../sending.js";
import { useRef, useState } from "../vendor/hooks.js";
import { instructionOrNothing } from "./lookup.js";
import { OfferState, legsOf, obstaclesOf, withReference } from "./offers.js";

/** @import { BusinessDay, Offer, OfferRequest, PageProps } from "../types.js" */
/** @typedef {ReturnType<typeof useSend>} Sender */

export const CALENDAR_EVERY_MS = 5000;

export const PriorityOptions = () =>
  ["HIGH", "NORMAL", "LOW"].map(
    (it) => html`<option value="PRIORITY_${it}">${format.words(it)}</option>`,
  );

/** @param {string} offset */
const moment = (offset) => {
  if (offset === "0") return "At once";
  return format.isNever(offset) ? "No end" : format.exactTime(offset);
};

/** @type {(calendar: BusinessDay[], edge: "opens_at" | "closes_at", offset: string, given?: string) => string} */
const day = (calendar, edge, offset, given) => {
  const date = given || (offset !== "0" && dateAt(calendar, edge, offset));
  return date ? `${date}, which ${edge.replace("_", " ")} ${moment(offset)}` : moment(offset);
};

/** @param {{rows: unknown[][], titles: string[]}} props */
function Pairs({ rows, titles }) {
  const columns = titles.map((title, index) => ({
    title,
    kind: index === 0 ? "lead" : undefined,
    cell: (/** @type {unknown[]} */ row) => row[index],
  }));
  return html`<${Table} columns=${columns} rows=${rows} rowKey=${columns[0].cell} />`;
}

/** @param {{offer: OfferRequest, calendar: BusinessDay[]}} props */
export function Terms({ offer, calendar }) {
  const { party, currency, tolerance, min_partial } = offer;
  const rows = [
    ["Your legs", html`<${Movements} legs=${legsOf(offer)} party=${party} />`],
    currency
      ? ["Tolerance", `${quantity(tolerance, currency)} ${currency}`]
      : ["Payment", "None: it is free of payment"],
    ...[["Common id", offer.common_id], ["Trade date", offer.trade_date]].filter((it) => it[1]),
    ["Settles from", day(calendar, "opens_at", offer.settle_from, offer.settle_date)],
    ["Settles by", day(calendar, "closes_at", offer.settle_by, offer.settle_by_date)],
    ["In parts", min_partial === "0" ? "No" : `Of at least ${quantity(min_partial, offer.instrument)}`],
    ["Priority", format.words(offer.priority.replace("PRIORITY_", ""))],
    ["On hold", offer.hold ? "Yes" : "No"],
    ["May be netted", offer.netting ? "Yes" : "No"],
  ];
  return html`<${Pairs} rows=${rows} titles=${["Term", "Value"]} />`;
}

/** @param {{offer: Offer, calendar: BusinessDay[]}} props */
function NearMisses({ offer, calendar }) {
  const rows = offer.near_misses.map(({ field, theirs }) => {
    if (field === "settle_from") return ["Settles from", day(calendar, "opens_at", theirs)];
    if (field === "settle_date") {
      const opening = businessDay(calendar, theirs)?.opens_at;
      return ["Settles from", opening ? day(calendar, "opens_at", opening, theirs) : theirs];
    }
    if (field === "account") return ["Your account", theirs];
    if (field === "counterparty_account") return ["Their account", theirs];
    if (field === "direction") return ["Direction", "The same as yours"];
    const unit = field === "quantity" ? offer.instrument : field === "cash_amount" && offer.currency;
    return [format.words(field), unit ? quantity(theirs, unit) : theirs || "None"];
  });
  return html`
    <${Card} title="Near misses" aside="Alleged offers that differ in one field">
      <${Pairs} rows=${rows} titles=${["Field", "Theirs"]} />
    <//>
  `;
}

/**
 * In words, if the counterparty's time counts and not the party's own.
 *
 * @param {Offer} offer
 * @returns {string | undefined}
 */
function earlierDeadline({ state, counterparty, settle_by, counterparty_settle_by: theirs }) {
  if (state === "STATE_EXPIRED") return `A matched offer expires by its own time or by ${counterparty}'s, whichever is earlier.`;
  if (theirs === "0" || BigInt(theirs) >= BigInt(settle_by)) return undefined;
  return `It can settle only until ${moment(theirs)}, unless ${counterparty} extends its offer.`;
}

/** @type {(offer: Offer) => boolean} */
const isOpen = (offer) => /_(UNMATCHED|MISMATCHED|PENDING|IN_FLIGHT)$/.test(offer.state);

/** @param {Offer} offer */
function settledInWords(offer) {
  const { instrument, currency } = offer;
  const left = BigInt(offer.quantity) - BigInt(offer.settled_quantity);
  const [settled, whole, rest] = [offer.settled_quantity, offer.quantity, left].map((it) => quantity(it, instrument));
  const paid = currency && `, for ${quantity(offer.settled_cash, currency)} ${currency}`;
  const remainder = isOpen(offer) ? ` ${rest} ${instrument} remain.` : ` The other ${rest} ${instrument} will not settle.`;
  return `${settled} of ${whole} ${instrument} settled${paid}.${left > 0n && offer.settlements.length ? remainder : ""}`;
}

/**
 * The offer to which a trade belongs, if it is one of the party's.
 *
 * @param {Pick<PageProps, "api" | "party" | "history"> & {submitter: string, id: string}} props
 */
export function OfferOfTrade({ api, party, history, submitter, id }) {
  /** @param {AbortSignal} signal */
  const load = async (signal) => {
    const reference = (await instructionOrNothing(api, party, submitter, id, signal))?.offer_reference;
    return reference ? withReference(api, party, reference, signal) : [];
  };
  const [offer] = useFollowed(load, [party], history).data ?? [];
  if (!offer) return null;
  const aside = html`<a href=${link("offers", offer.reference)}>Go to the offer</a>`;
  return html`
    <${Card} title="Offer ${offer.reference}" aside=${aside}>
      <div class="tree"><p>${settledInWords(offer)}</p></div>
    <//>
  `;
}

/** @param {{offer: Offer}} props */
function Progress({ offer }) {
  const { settlements } = offer;
  const deadline = earlierDeadline(offer);
  return html`
    <${Card} title="Progress">
      <div class="tree">
        <p>${settledInWords(offer)}</p>
        ${offer.waiting_for.length > 0 && html`<p>Waiting for ${obstaclesOf(offer)}.</p>`}
        ${deadline && html`<p>${deadline}</p>`}
        ${offer.problem && html`<p>${offer.problem.message} <code>${offer.problem.code}</code></p>`}
        <ul class="plain">${settlements.map((it) => html`<li><${TradeLink} ...${it} /></li>`)}</ul>
      </div>
    <//>
  `;
}

/**
 * Every change but a hold names the revision that the user saw, so that it cannot undo a colleague's.
 *
 * @param {Offer} offer
 * @param {Sender} amending
 * @param {{hold?: string, priority?: string, withdraw_cancellation?: boolean, settle_by_date?: string}} change
 */
function amend({ party, reference, revision, offset }, amending, change) {
  const if_revision = change.hold === "HOLD_ON" ? undefined : revision;
  const tie = { change_id: newChangeId(), if_revision, min_offset: offset };
  const hold = change.hold === "HOLD_ON" ? { party, what: `The hold of offer ${reference}` } : undefined;
  amending.send(async () => ({ party, reference, ...tie, ...change }), hold);
}

/** @param {{offer: Offer, calendar: BusinessDay[], amending: Sender}} props */
function Amendment({ offer, calendar, amending }) {
  const [[priority, setPriority], [date, setDate]] = [useState(offer.priority), useState("")];
  const fault = date && faultOfLastDay(calendar, date, offer.settle_from, offer.offset);
  const changes = [
    priority !== offer.priority && `the priority ${format.words(priority.replace("PRIORITY_", ""))}`,
    date && `the last day ${date}`,
  ].filter(Boolean);
  const form = useRef(null);
  /** @param {Event} event */
  const submit = (event) => {
    event.preventDefault();
    amend(offer, amending, { priority, settle_by_date: date });
  };
  /** @type {(set: (value: string) => void) => (event: {target: HTMLInputElement}) => void} */
  const into = (set) => (event) => set(event.target.value);
  return html`
    <${Card} title="Controls">
      <form class="fields" ref=${form} onSubmit=${submit}>
        <label>
          Priority
          <select name="priority" value=${priority} onChange=${into(setPriority)}>
            <${PriorityOptions} />
          </select>
        </label>
        <label>
          New last day, optional
          <${CheckedInput}
            type="date"
            name="last_day"
            value=${date}
            onInput=${into(setDate)}
            fault=${fault}
          />
        </label>
        <div class="actions">
          <${GuardedButton}
            type="submit"
            alwaysAsks=${!fault}
            question="Give offer ${offer.reference} ${format.list(changes)}?"
            disabled=${amending.isSending || !changes.length}
            onPress=${() => form.current.requestSubmit()}
          >
            Amend
          <//>
        </div>
      </form>
    <//>
  `;
}

/** @param {{offer: Offer, amending: Sender, cancelling: Sender}} props */
function Actions({ offer, amending, cancelling }) {
  const { party, reference, counterparty, hold, cancel_requested, offset } = offer;
  const disabled = amending.isSending || cancelling.isSending;
  const release = cancel_requested ? "Withdraw the request" : "Release";
  const lifting = cancel_requested ? { withdraw_cancellation: true } : { hold: "HOLD_OFF" };
  const question = cancel_requested
    ? "Withdraw the request to cancel? Unless you have also put it on hold, it can then settle at once."
    : "Release this offer? It can then settle at once.";
  return html`
    <${GuardedButton}
      key="${hold} ${cancel_requested}"
      alwaysAsks=${hold}
      question=${hold ? question : "Put this offer on hold?"}
      disabled=${disabled}
      onPress=${() => amend(offer, amending, hold ? lifting : { hold: "HOLD_ON" })}
    >
      ${hold ? release : "Put on hold"}
    <//>
    <${GuardedButton}
      alwaysAsks
      question="Cancel this offer? If it has matched, it stays on hold until ${counterparty} cancels too."
      answers=${["Yes, cancel it", "Keep it"]}
      disabled=${disabled || cancel_requested}
      onPress=${() =>
        cancelling.send(() => ({ party, reference, change_id: newChangeId(), min_offset: offset }), {
          party,
          what: `The cancellation of offer ${reference}`,
        })}
    >
      Cancel offer
    <//>
  `;
}

/** @param {PageProps} props */
export function OfferPage({ api, party, mayAct, history, route }) {
  const reference = fromAddress(route[0]);
  /** @type {(signal: AbortSignal) => Promise<BusinessDay[]>} */
  const days = async (signal) => (await api.call("calendar", {}, signal)).days;
  /** @type {(signal: AbortSignal, known?: {calendar: BusinessDay[]}) => Promise<object>} */
  const load = async (signal, known) => ({
    calendar: known?.calendar ?? (await days(signal)),
    offer: await api.call("offer", { party, reference }, signal),
  });
  const result = useFollowed(load, [party, reference], history);
  // A calendar takes a round trip to the log, which must not hold up the offer's changes.
  const calendar = usePolled(days, [], CALENDAR_EVERY_MS, undefined).data ?? result.data?.calendar;
  const amending = useSend(api, "amend-offer", []);
  const cancelling = useSend(api, "cancel-offer", ["TOO_LATE"]);
  const offer = result.data?.offer;
  const mayChange = mayAct && offer && isOpen(offer);
  const show = () => html`
    <div class="columns">
      <${Card} title="Terms"><${Terms} offer=${offer} calendar=${calendar} /><//>
      <${Progress} offer=${offer} />
    </div>
    ${offer.near_misses.length > 0 && html`<${NearMisses} offer=${offer} calendar=${calendar} />`}
    ${mayChange && html`<${Amendment} key=${offer.revision} ...${{ offer, calendar, amending }} />`}
  `;
  return html`
    <${Heading}
      title="Offer ${reference}"
      note=${offer && `With ${offer.counterparty}, as ${party} sees it.`}
      badge=${offer && html`<${OfferState} offer=${offer} />`}
    >
      ${mayChange && html`<${Actions} ...${{ offer, amending, cancelling }} />`}
    <//>
    <${SendProblem} sending=${amending} refused="Not amended" />
    <${SendProblem} sending=${cancelling} refused="Not cancelled" />
    <${Loaded} result=${result} what="the offer">${show}<//>
  `;
}
