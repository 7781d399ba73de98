// Entering an offer: a form, a review, and the send. An alleged offer fills in the terms that must match.

import { unconfirmedSends } from "../api.js";
import { businessDay } from "../days.js";
import { FIRST_PAGE, quantity } from "../directory.js";
import { AmountInput, CheckedInput, NameInput, digitsOf } from "../fields.js";
import { GuardedButton } from "../guard.js";
import { Card, Empty, Heading, Loaded, html, link, usePolled } from "../parts.js";
import { SendProblem, useSend } from "../sending.js";
import { useMemo, useState } from "../vendor/hooks.js";
import { Unconfirmed } from "./instruct.js";
import { PriorityOptions, Terms } from "./offer.js";

/** @import { Api, BusinessDay, Offer, OfferRequest, PageProps } from "../types.js" */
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
    ...{ party, reference: "", tolerance: "", min_partial: "", date: "", last_day: "" },
    ...{ priority: "PRIORITY_NORMAL", hold: false, netting: false },
    direction: alleged?.direction ?? "",
    counterparty: alleged?.counterparty ?? "",
    instrument: alleged?.instrument ?? "",
    quantity: alleged ? quantity(alleged.quantity, alleged.instrument) : "",
    currency: alleged ? alleged.currency || FREE : "",
    cash_amount: alleged?.currency ? quantity(alleged.cash_amount, alleged.currency) : "",
    settle_from: alleged?.settle_from ?? "0",
    settle_by: alleged?.settle_by ?? "",
  };
}

/**
 * @param {Draft} draft
 * @param {Background} background
 * @returns {OfferRequest}
 */
function requestOf({ date, last_day, ...draft }, { calendar, now }) {
  const isFree = draft.currency === FREE;
  const settle_from = (date && businessDay(calendar, date)?.opens_at) || draft.settle_from;
  const due = BigInt(settle_from) > BigInt(now) ? settle_from : now;
  const lastDay = last_day && businessDay(calendar, last_day)?.closes_at;
  return {
    ...draft,
    quantity: digitsOf(draft.quantity, draft.instrument),
    currency: isFree ? "" : draft.currency,
    cash_amount: isFree ? "0" : digitsOf(draft.cash_amount, draft.currency),
    tolerance: (!isFree && digitsOf(draft.tolerance, draft.currency)) || "0",
    min_partial: digitsOf(draft.min_partial, draft.instrument) || "0",
    settle_from,
    settle_by: lastDay || draft.settle_by || String(BigInt(due) + DEFAULT_SPAN),
  };
}

/** @param {{api: unknown, background: Background, draft: Draft, onChange: (fields: object) => void, onDone: () => void}} props */
function Form({ api, background: { registry, calendar, alleged }, draft, onChange, onDone }) {
  /** @param {keyof Draft} name */
  const field = (name, on = "onInput") => ({
    name,
    value: draft[name],
    [on]: (/** @type {{target: HTMLInputElement}} */ { target }) => onChange({ [name]: target.value }),
  });
  /** @param {"date" | "last_day"} name */
  const day = (name) => {
    const fault = draft[name] && !businessDay(calendar, draft[name]) && "That is not a business day.";
    return html`<${CheckedInput} type="date" max="2999-12-31" ...${field(name)} fault=${fault} />`;
  };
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
        </fieldset>
      <//>
      <${Card} title="Your own">
        <div class="fields">
          <label>Reference <${CheckedInput} ...${field("reference")} required /></label>
          <label>Last day, optional ${day("last_day")}</label>
          <label>
            Tolerance on cash, optional <${AmountInput} ...${cash} ...${field("tolerance")} disabled=${isFree} />
          </label>
          <label>Smallest part, optional <${AmountInput} ...${units} ...${field("min_partial")} /></label>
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

/** @param {{api: Api, request: OfferRequest, onBack: () => void}} props */
function Review({ api, request, onBack }) {
  const sending = useSend(api, "make-offer", ["ID_CONFLICT", "EXPIRED"]);
  const [sends, address] = [unconfirmedSends(request.party), link("offers", request.reference)];
  const wasInDoubt = useMemo(() => sends.all().has(address), []);
  if (sending.problem && !sending.isInDoubt && !wasInDoubt) sends.forget(address);
  const send = async () => {
    sends.add(address, request.reference);
    if (!(await sending.send(() => request))) return;
    sends.forget(address);
    location.hash = address;
  };
  return html`
    <${Card} title="Review" aside=${html`<bdi>${request.reference}</bdi>`}>
      <${Terms} offer=${request} />
      <${SendProblem} sending=${sending} refused="Not accepted" />
      <footer class="actions">
        <button disabled=${sending.isSending} onClick=${onBack}>Back</button>
        <${GuardedButton}
          class="primary"
          question="Make this offer?"
          disabled=${sending.isSending || sending.isInDoubt}
          onPress=${send}
        >
          Make offer
        <//>
        <span class="quiet">Once it has matched, cancelling takes both sides.</span>
      </footer>
    <//>
  `;
}

/** @param {{api: Api, party: string, background: Background}} props */
function Editor({ api, party, background }) {
  const [draft, setDraft] = useState(() => blankDraft(party, background.alleged));
  const [request, setRequest] = useState(undefined);
  if (request) return html`<${Review} ...${{ api, request }} onBack=${() => setRequest(undefined)} />`;
  /** @param {object} fields */
  const onChange = (fields) => setDraft((/** @type {Draft} */ latest) => ({ ...latest, ...fields }));
  const onDone = () => setRequest(requestOf(draft, background));
  return html`
    <${Unconfirmed} sends=${unconfirmedSends(party)} />
    <${Form} api=${api} ...${{ background, draft, onChange, onDone }} />
  `;
}

/**
 * @param {Api} api
 * @param {object} request
 * @param {string} number
 * @param {AbortSignal} signal
 * @returns {Promise<Offer | undefined>}
 */
async function findAlleged(api, request, number, signal) {
  const page = await api.call("offers", { ...request, state: "STATE_ALLEGED" }, signal);
  const found = page.offers.find((/** @type {Offer} */ it) => it.number === number);
  if (found || !page.next_page_token) return found;
  return findAlleged(api, { ...request, page_token: page.next_page_token }, number, signal);
}

/** @param {PageProps} props */
export function NewOffer({ api, party, mayAct, route: [counterparty, number] }) {
  /** @type {(signal: AbortSignal, known?: Background) => Promise<Background>} */
  const load = async (signal, known) =>
    known ?? {
      registry: await api.call("registry", FIRST_PAGE, signal),
      calendar: (await api.call("calendar", {}, signal)).days,
      now: (await api.call("offset", {}, signal)).now,
      alleged: number ? await findAlleged(api, { party, counterparty }, number, signal) : undefined,
    };
  const result = usePolled(load, [party], 1000, undefined);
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
