// Entering an offer: a form, a review, and the send. An alleged offer fills in the terms that must match.

import { faultOfAccount, fullName } from "../accounts.js";
import { Problem, unconfirmedSends } from "../api.js";
import { businessDay, faultOfLastDay } from "../days.js";
import { FIRST_PAGE, quantity } from "../directory.js";
import { AmountInput, CheckedInput, NameInput, checkAmounts, digitsOf, faultOfReference, typedAmount } from "../fields.js";
import { GuardedButton } from "../guard.js";
import { Card, Empty, Heading, Loaded, html, link, usePolled } from "../parts.js";
import { SendProblem, useSend } from "../sending.js";
import { useMemo, useState } from "../vendor/hooks.js";
import { examineOffer, offerDuplicates } from "./cautions.js";
import { announce, deliveryOf } from "./duplicates.js";
import { CALENDAR_EVERY_MS, PriorityOptions, Terms } from "./offer.js";
import { OwnOffers, findAlleged } from "./offers.js";
import { Unconfirmed } from "./unconfirmed.js";
import { useCautions } from "./warnings.js";

/** @import { Api, BusinessDay, Offer, OfferRequest, PageProps, TypedAmount } from "../types.js" */
/** @typedef {OfferRequest & {date: string, last_day: string}} Draft */
/** @typedef {{parties: {name: string}[], instruments: {name: string, kind: string}[]}} Registry */
/** @typedef {{registry: Registry, calendar: BusinessDay[], now: string, alleged?: Offer}} Background */

/** Without a last day, an offer stands for a week from when it falls due. */
const DEFAULT_SPAN = 7n * 86_400_000_000n;
/** It stands in the place of a currency, whose name cannot hold a space. */
const FREE = "free of payment";

/**
 * @param {string} party
 * @param {Offer} [alleged]
 * @returns {Draft}
 */
function blankDraft(party, alleged) {
  return {
    ...{ party, reference: "", tolerance: "", min_partial: "", date: "", last_day: "", settle_by_date: "" },
    ...{ quantity: "", cash_amount: "", priority: "PRIORITY_NORMAL", hold: false, netting: false },
    direction: alleged?.direction ?? "",
    counterparty: alleged?.counterparty ?? "",
    account: alleged?.account ?? "",
    counterparty_account: alleged?.counterparty_account ?? "",
    common_id: alleged?.common_id ?? "",
    trade_date: alleged?.trade_date ?? "",
    instrument: alleged?.instrument ?? "",
    currency: alleged ? alleged.currency || FREE : "",
    settle_from: alleged?.settle_from ?? "0",
    settle_date: alleged?.settle_date ?? "",
    settle_by: alleged?.settle_by ?? "",
  };
}

/** @param {Offer} alleged */
const amountsShown = (alleged) => ({
  quantity: quantity(alleged.quantity, alleged.instrument),
  cash_amount: alleged.currency && quantity(alleged.cash_amount, alleged.currency),
});

/**
 * @param {Draft} draft
 * @returns {TypedAmount[]}
 */
function amountsTyped({ instrument, currency, ...draft }) {
  const cash = currency === FREE ? [] : [draft.cash_amount, draft.tolerance];
  return [
    ...[draft.quantity, draft.min_partial].map((it) => typedAmount(it, instrument)),
    ...cash.map((it) => typedAmount(it, currency)),
  ];
}

/**
 * @param {Draft} draft
 * @param {Background} background
 * @returns {OfferRequest}
 */
function requestOf({ date, last_day, ...draft }, { calendar, now, alleged }) {
  const isFree = draft.currency === FREE;
  const settle_from = (date && businessDay(calendar, date)?.opens_at) || draft.settle_from;
  const due = BigInt(settle_from) > BigInt(now) ? settle_from : now;
  const lastDay = last_day && businessDay(calendar, last_day)?.closes_at;
  return {
    ...draft,
    reference: draft.reference.trim(),
    account: draft.account && fullName(draft.party, draft.account),
    counterparty_account: draft.counterparty_account && fullName(draft.counterparty, draft.counterparty_account),
    common_id: alleged?.common_id ?? draft.common_id.trim(),
    quantity: alleged?.quantity ?? digitsOf(draft.quantity, draft.instrument),
    currency: isFree ? "" : draft.currency,
    cash_amount: isFree ? "0" : (alleged?.cash_amount ?? digitsOf(draft.cash_amount, draft.currency)),
    tolerance: (!isFree && digitsOf(draft.tolerance, draft.currency)) || "0",
    min_partial: digitsOf(draft.min_partial, draft.instrument) || "0",
    settle_from,
    settle_date: date || draft.settle_date,
    settle_by_date: last_day,
    settle_by: lastDay || draft.settle_by || String(BigInt(due) + DEFAULT_SPAN),
  };
}

/** @param {{api: unknown, background: Background, draft: Draft, onChange: (fields: object) => void, onDone: () => void}} props */
function Form({ api, background: { registry, calendar, now, alleged }, draft, onChange, onDone }) {
  /** @param {keyof Draft} name */
  const field = (name, on = "onInput") => ({
    name,
    value: draft[name],
    [on]: (/** @type {{target: HTMLInputElement}} */ { target }) => onChange({ [name]: target.value }),
  });
  const opening = draft.date ? businessDay(calendar, draft.date)?.opens_at : draft.settle_from;
  const faults = {
    date: !opening && "That is not a business day.",
    last_day: draft.last_day && faultOfLastDay(calendar, draft.last_day, opening ?? "0", now),
  };
  /** @param {"date" | "last_day"} name */
  const day = (name) =>
    html`<${CheckedInput} type="date" min="2000-01-01" max="2999-12-31" ...${field(name)} fault=${faults[name]} />`;
  /** @type {(name: "account" | "counterparty_account", owner: string) => unknown} */
  const account = (name, owner) =>
    html`<${CheckedInput} ...${field(name)} fault=${draft[name] && faultOfAccount(owner, draft[name])} />`;
  const parties = registry.parties.map((it) => it.name).filter((it) => it !== draft.party);
  const currencies = registry.instruments.filter(
    (it) => it.kind === "KIND_CASH" || it.name === alleged?.currency,
  );
  const isFree = draft.currency === FREE;
  const units = { api, instrument: draft.instrument };
  const cash = { api, instrument: isFree ? "" : draft.currency };
  /** @param {{target: HTMLInputElement}} event */
  const setChecked = (event) => onChange({ [event.target.name]: event.target.checked });
  return html`
    <form onSubmit=${(/** @type {Event} */ event) => (event.preventDefault(), onDone())}>
      <${Card} title="Terms that must match">
        <fieldset class="fields" aria-label="Terms" disabled=${!!alleged}>
          <label>
            ${draft.party}
            <select ...${field("direction", "onChange")} required>
              <option value="">Choose…</option>
              <option value="DIRECTION_DELIVER">Delivers</option>
              <option value="DIRECTION_RECEIVE">Receives</option>
            </select>
          </label>
          <label>Quantity <${AmountInput} ...${units} ...${field("quantity")} required /></label>
          <label>
            Instrument
            <${NameInput} ...${field("instrument", "onChange")} required ...${{ registry, names: registry.instruments.map((it) => it.name) }} />
          </label>
          <label>
            Counterparty
            <${NameInput} ...${field("counterparty", "onChange")} required ...${{ registry, names: parties }} />
          </label>
          <label>
            Currency
            <${NameInput} ...${field("currency", "onChange")} required placeholder="Or: ${FREE}" ...${{ registry, names: currencies.map((it) => it.name) }}>
              <option value=${FREE}>Free of payment</option>
            <//>
          </label>
          <label>
            Cash amount <${AmountInput} ...${cash} ...${field("cash_amount")} required disabled=${isFree} />
          </label>
          ${!alleged && html`<label>Settlement date, or none for at once ${day("date")}</label>`}
          <label>Your sub-account, optional ${account("account", draft.party)}</label>
          <label>Their sub-account, optional ${account("counterparty_account", draft.counterparty)}</label>
          <label>
            Common id, optional
            <${CheckedInput} ...${field("common_id")} fault=${[...draft.common_id].length > 35 && "It has up to 35 characters."} />
          </label>
          <label>Trade date, optional <input type="date" min="1971-01-01" max="2999-12-31" ...${field("trade_date")} /></label>
        </fieldset>
      <//>
      <${Card} title="Your own">
        <div class="fields">
          <label>
            Reference
            <${CheckedInput} ...${field("reference")} required fault=${faultOfReference(draft.reference.trim())} />
          </label>
          <label>Last day, optional ${day("last_day")}</label>
          <label>
            Tolerance on cash, optional <${AmountInput} ...${cash} ...${field("tolerance")} disabled=${isFree} />
          </label>
          <label>
            Smallest part, optional <${AmountInput} ...${units} ...${field("min_partial")} most=${draft.quantity} />
          </label>
          <label>
            Priority <select ...${field("priority", "onChange")}><${PriorityOptions} /></select>
          </label>
          <label class="choice">
            <input type="checkbox" name="hold" checked=${draft.hold} onChange=${setChecked} />
            On hold
          </label>
          <label class="choice">
            <input type="checkbox" name="netting" checked=${draft.netting} onChange=${setChecked} />
            May be netted
          </label>
        </div>
      <//>
      <button class="primary">Review</button>
    </form>
  `;
}

/**
 * A date goes without the offset that the review has shown for it, and so follows its day.
 *
 * @param {OfferRequest} request
 * @returns {OfferRequest}
 */
const asSent = (request) => ({
  ...request,
  ...(request.settle_date && { settle_from: "0" }),
  ...(request.settle_by_date && { settle_by: "0" }),
});

/** @param {{api: Api, background: Background, draft: Draft, onBack: () => void}} props */
function Review({ api, background: latest, draft, onBack }) {
  /** @type {Background} */
  const background = useMemo(() => latest, []);
  /** @type {[OfferRequest, TypedAmount[]]} */
  const [request, typed] = useMemo(() => [requestOf(draft, background), amountsTyped(draft)], []);
  const sending = useSend(api, "make-offer", ["ID_CONFLICT", "EXPIRED", "OVERLOADED_UNTIL_DEADLINE"]);
  const [sends, address] = [unconfirmedSends(request.party), link("offers", request.reference)];
  const wasInDoubt = useMemo(() => sends.all().has(address), []);
  if (sending.problem && !sending.isInDoubt && !wasInDoubt) sends.forget(address);
  const { report, isClear, warnings, recheck, findCrossed, crossed } = useCautions(
    (rivals, signal) => examineOffer(api, request, background.alleged, sends.all().has(address), rivals, signal),
    () => announce(api, request.party, { id: request.reference, legs: deliveryOf(request) }),
    request,
  );
  // The console chose the deadline of an earlier send without a last day, and a repeat must give the same.
  /** @param {typeof report} found */
  const completed = (found) => ({ ...request, ...(!draft.last_day && found?.term) });
  const prepare = async () => {
    await checkAmounts(api, [request.instrument, request.currency].filter(Boolean), typed);
    const fresh = await recheck();
    const message = "Something has changed since this review began. Read it again.";
    if (!fresh) throw new Problem({ code: "INVALID_REQUEST", message, retryable: false });
    sends.add(address, request.reference);
    return asSent(completed(fresh));
  };
  const send = async () => {
    if (!(await sending.send(prepare))) return;
    sends.forget(address);
    await findCrossed(() => offerDuplicates(api, request, background.alleged, true), address);
  };
  if (crossed) return crossed;
  const refused = wasInDoubt ? "Not confirmed. An earlier send may stand, so look it up." : "Not accepted";
  return html`
    <div class="review">
      ${warnings}
      <${Card} title="Review" aside=${html`<bdi>${request.reference}</bdi>`}>
        <${Terms} offer=${completed(report)} calendar=${background.calendar} />
        <${SendProblem} sending=${sending} refused=${refused} />
        <footer class="actions">
          <button disabled=${sending.isSending} onClick=${onBack}>Back</button>
          <${GuardedButton}
            class="primary"
            question="Make this offer?"
            disabled=${sending.isSending || sending.isInDoubt || !isClear}
            onPress=${send}
          >
            Make offer
          <//>
          <span class="quiet">Once it has matched, cancelling takes both sides.</span>
        </footer>
      <//>
      <${OwnOffers} ...${{ api, party: request.party, counterparty: request.counterparty }} calendar=${background.calendar} />
    </div>
  `;
}

/** @param {{api: Api, party: string, background: Background}} props */
function Editor({ api, party, background }) {
  const [draft, setDraft] = useState(() => blankDraft(party, background.alleged));
  const [isInReview, setInReview] = useState(false);
  if (isInReview)
    return html`<${Review} ...${{ api, background, draft }} onBack=${() => setInReview(false)} />`;
  /** @param {object} fields */
  const onChange = (fields) => setDraft((/** @type {Draft} */ latest) => ({ ...latest, ...fields }));
  const shown = { ...draft, ...(background.alleged && amountsShown(background.alleged)) };
  return html`
    <${Unconfirmed} api=${api} party=${party} />
    <${Form} ...${{ api, background, onChange }} draft=${shown} onDone=${() => setInReview(true)} />
  `;
}

/** @param {PageProps} props */
export function NewOffer({ api, party, mayAct, route: [counterparty, number] }) {
  /** @type {(signal: AbortSignal, known?: Background) => Promise<Background>} */
  const load = async (signal, known) => {
    const calendar = (await api.call("calendar", {}, signal)).days;
    if (known) return JSON.stringify(calendar) === JSON.stringify(known.calendar) ? known : { ...known, calendar };
    return {
      registry: await api.call("registry", FIRST_PAGE, signal),
      calendar,
      now: (await api.call("offset", {}, signal)).now,
      alleged: number ? await findAlleged(api, { party, counterparty }, number, signal) : undefined,
    };
  };
  const result = usePolled(load, [party], CALENDAR_EVERY_MS, undefined);
  const background = result.data;
  // The frame is redrawn twice a second, which lists of thousands of instruments can do without.
  const editor = useMemo(() => html`<${Editor} ...${{ api, party, background }} />`, [background]);
  /** @type {(title: string, text: string) => unknown} */
  const notice = (title, text) => html`<div class="card"><${Empty} title=${title}>${text}<//></div>`;
  const show = () => {
    if (!mayAct) return notice("Your token is read-only", `Sign in with one that may act for ${party}.`);
    if (number && !background.alleged)
      return notice("That offer is no longer alleged", "It has been matched, changed or withdrawn.");
    return editor;
  };
  return html`
    <${Heading}
      title=${number ? "Match an offer" : "New offer"}
      note="Securities against one payment. For more legs or more parties, choose New trade."
    />
    <${Loaded} result=${result} what="the form">${show}<//>
  `;
}
