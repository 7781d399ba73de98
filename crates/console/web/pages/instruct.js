// A new trade, or this party's side of one that awaits it: a form, a review, and then the send.

import { Problem, unconfirmedSends } from "../api.js";
import * as format from "../format.js";
import { Card, Empty, Failed, Heading, Leg, Loaded, html, link, usePolled } from "../parts.js";
import { useEffect, useMemo, useRef, useState } from "../vendor/hooks.js";
import { legsOf, standing } from "./instructions.js";

const MAX_LEGS = 64;
const SUBMIT_WITHIN_SECONDS = 30;
const SPANS = { 60: "1 minute", 3600: "1 hour", 86400: "24 hours" };
const WAYS = [
  [
    "instructions",
    "Matching instructions",
    "Each side instructs its own node. It settles once all match and can pay.",
  ],
  [
    "mandates",
    "Under mandates",
    "It settles now or aborts. The other sides must have given you a mandate.",
  ],
];
/** Commas only between thousands, so that a decimal comma is refused rather than misread. */
export const AMOUNT_PATTERN = "[1-9][0-9]*|[1-9][0-9]{0,2}(,[0-9]{3})+";

const counterparty = (leg, party) => (leg.sender === party ? leg.receiver : leg.sender);

const between = (party, other, isDelivery) =>
  isDelivery ? { sender: party, receiver: other } : { sender: other, receiver: party };

const blankLeg = (party, other, isDelivery) => ({
  ...between(party, other, isDelivery),
  amount: "",
  instrument: "",
  memo: "",
});

function blankDraft(party) {
  const random = crypto.getRandomValues(new Uint32Array(1))[0].toString(36).toUpperCase();
  const legs = [blankLeg(party, "", true), blankLeg(party, "", false)];
  return {
    id: `C-${random}`,
    way: "instructions",
    coordinator: party,
    otherSides: "",
    namesSides: false,
    secret: "",
    seconds: 3600,
    legs,
  };
}

/** What the others have instructed, with the term that they gave. */
function matchingDraft(instruction) {
  if (instruction.state !== "STATE_ALLEGED") {
    const message = "It no longer awaits an instruction. Look it up under Instructions.";
    throw new Problem({ code: "INVALID_REQUEST", message });
  }
  const [{ settle_by, expires_at }] = standing(instruction);
  const legs = legsOf(instruction);
  const strangers = standing(instruction).filter((it) => !it.legs.length);
  const otherSides = strangers.map((it) => it.from).join(" ");
  const { trade_id: id, coordinator } = instruction;
  return {
    id,
    way: "instructions",
    coordinator,
    otherSides,
    namesSides: standing(instruction).some((it) => it.names_sides),
    secret: "",
    legs,
    term: { settle_by, expires_at },
    isMatch: true,
  };
}

function sides({ legs, otherSides }) {
  const others = otherSides.split(/[\s,]+/).filter(Boolean);
  return [...new Set([...legs.flatMap((leg) => [leg.sender, leg.receiver]), ...others])];
}

/** In the log's time, and never this computer's. */
async function termOf(api, { way, seconds }) {
  const { now } = await api.call("offset");
  const after = (seconds) => String(Number(now) + seconds * 1e6);
  return way === "mandates"
    ? { expires_at: after(SUBMIT_WITHIN_SECONDS) }
    : { settle_by: after(seconds) };
}

const addressOf = (party, { way, coordinator, id }) =>
  way === "mandates" ? link("trades", party, id) : link("instructions", coordinator, id);

/** Every call here is safe to repeat with the same draft and term. */
async function send(api, party, draft, term) {
  const { id: trade_id, coordinator, legs } = draft;
  const call = async (path, request) => {
    const { status, problem } = await api.call(path, { trade_id, ...term, ...request });
    if (status === "STATUS_REFUSED") throw new Problem(problem);
  };
  if (draft.way === "mandates") return call("submit", { submitter: party, legs, wait: true });
  // The instruction goes last, because it alone binds the party: a refusal then leaves it unbound.
  if (coordinator === party) await call("coordinate", { coordinator, sides: sides(draft) });
  const named = draft.namesSides ? { sides: sides(draft), sides_secret: draft.secret } : {};
  if (legs.length) await call("instruct", { party, coordinator, legs, ...named });
}

export const Options = ({ names }) => html`
  <option value="">Choose…</option>
  ${names.map((name) => html`<option key=${name}>${name}</option>`)}
`;

function LegFields({ number, leg, party, registry, onChange, onRemove }) {
  const [other, isDelivery] = [counterparty(leg, party), leg.sender === party];
  const on = (change) => (event) => onChange({ ...leg, ...change(event.target.value) });
  const names = (things) => things.map((it) => it.name);
  return html`
    <fieldset class="leg-fields">
      <legend>Leg ${number}</legend>
      <label>
        Direction
        <select
          name="direction"
          value=${isDelivery ? "Deliver" : "Receive"}
          onChange=${on((it) => between(party, other, it === "Deliver"))}
        >
          <option>Deliver</option>
          <option>Receive</option>
        </select>
      </label>
      <label>
        Amount
        <input
          name="amount"
          inputmode="numeric"
          required
          pattern=${AMOUNT_PATTERN}
          maxlength="25"
          autocomplete="off"
          title="A whole number of the instrument's smallest unit"
          value=${leg.amount}
          onInput=${on((amount) => ({ amount }))}
        />
      </label>
      <label>
        Instrument
        <select
          name="instrument"
          required
          value=${leg.instrument}
          onChange=${on((instrument) => ({ instrument }))}
        >
          <${Options} names=${names(registry.instruments)} />
        </select>
      </label>
      <label>
        ${isDelivery ? "To" : "From"}
        <select
          name="counterparty"
          required
          value=${other}
          onChange=${on((it) => between(party, it, isDelivery))}
        >
          <${Options} names=${names(registry.parties).filter((it) => it !== party)} />
        </select>
      </label>
      <label class="wide">
        Memo, optional
        <input
          name="memo"
          autocomplete="off"
          value=${leg.memo}
          onInput=${on((memo) => ({ memo }))}
        />
      </label>
      <button
        type="button"
        aria-label="Remove leg ${number}"
        disabled=${!onRemove}
        onClick=${onRemove}
      >
        Remove
      </button>
    </fieldset>
  `;
}

function Form({ party, registry, draft, onChange, onDone }) {
  const { legs, way, isMatch } = draft;
  const field = (name) => ({
    name,
    value: draft[name],
    onInput: (event) => onChange({ ...draft, [name]: event.target.value }),
  });
  const setLegs = (legs) => onChange({ ...draft, legs });
  const add = () =>
    setLegs([...legs, blankLeg(party, legs.length ? counterparty(legs[0], party) : "", true)]);
  const choice = ([value, title, text]) => html`
    <label class="choice boxed">
      <input type="radio" ...${field("way")} value=${value} checked=${way === value} />
      <span>
        <strong>${title}</strong>
        <span class="quiet">${text}</span>
      </span>
    </label>
  `;
  return html`
    <form onSubmit=${(event) => (event.preventDefault(), onDone())}>
      <${Card} title="Legs of ${party}" aside="In each instrument's smallest unit">
        ${legs.map(
          (leg, index) => html`
            <${LegFields}
              ...${{ leg, party, registry, number: index + 1 }}
              onChange=${(changed) => setLegs(legs.with(index, changed))}
              onRemove=${legs.length > 1 ? () => setLegs(legs.toSpliced(index, 1)) : undefined}
            />
          `,
        )}
        <footer>
          <button type="button" disabled=${legs.length >= MAX_LEGS} onClick=${add}>
            Add a leg
          </button>
        </footer>
      <//>
      <${Card} title="Agreement">
        <fieldset class="fields" aria-label="How the sides agree" disabled=${isMatch}>
          ${WAYS.map(choice)}
        </fieldset>
        <div class="fields">
          <label>
            Trade id
            <input
              ...${field("id")}
              required
              pattern="[A-Za-z0-9._\\-]{1,64}"
              title="Letters, digits, dots, hyphens and underscores"
              disabled=${isMatch}
            />
          </label>
          ${
            way === "instructions" &&
            html`
              <label>
                Coordinator
                <select ...${field("coordinator")} required disabled=${isMatch}>
                  <${Options} names=${registry.parties.map((it) => it.name)} />
                </select>
              </label>
              ${
                !isMatch &&
                html`
                  <label>
                    Settle within
                    <select ...${field("seconds")}>
                      ${Object.entries(SPANS).map(
                        ([value, name]) => html`<option value=${value}>${name}</option>`,
                      )}
                    </select>
                  </label>
                `
              }
              ${
                (draft.coordinator === party || draft.namesSides) &&
                html`
                  <label>
                    Sides of other legs, if any
                    <input ...${field("otherSides")} autocomplete="off" />
                  </label>
                `
              }
              ${
                draft.namesSides &&
                html`
                  <label>
                    Secret that the sides share, optional
                    <input ...${field("secret")} autocomplete="off" />
                  </label>
                `
              }
            `
          }
        </div>
        ${
          way === "instructions" &&
          html`
            <div class="fields">
              <label class="choice boxed">
                <input
                  type="checkbox"
                  name="namesSides"
                  checked=${draft.namesSides}
                  disabled=${isMatch}
                  onChange=${(event) => onChange({ ...draft, namesSides: event.target.checked })}
                />
                <span>
                  <strong>Name every side</strong>
                  <span class="quiet">
                    It settles only with exactly these sides, and each must name the same. Sides
                    that share no leg need this.
                  </span>
                </span>
              </label>
            </div>
          `
        }
      <//>
      <button class="primary">Review</button>
    </form>
  `;
}

/** After these, a send may have gone out. */
const LEAVE_IT_OPEN = ["UNAVAILABLE", "INTERNAL"];
/** These say that nothing under an id can settle. Any other problem speaks only for the send that it answers. */
const ABOUT_EVERY_SEND = ["CANCELLED", "EXPIRED", "OVERLOADED_UNTIL_DEADLINE"];

function titleOf(problem, id, sends) {
  if (problem.retryable) return "Not confirmed. Sending it again cannot settle it twice.";
  return [...sends.all().values()].includes(id)
    ? `Not confirmed. An earlier send may have gone out, so look up ${id} before you take a new id.`
    : "Not accepted";
}

/** Above the form, since a user who has lost sight of a send may otherwise make it again under a new id. */
function Unconfirmed({ sends }) {
  const [shown, setShown] = useState(sends.all);
  const forget = (address) => (sends.forget(address), setShown(sends.all()));
  const row = ([address, id]) => html`
    <li class="actions">
      <a href=${address}>${id}</a>
      <button aria-label="Forget ${id}" onClick=${() => forget(address)}>Forget</button>
    </li>
  `;
  if (!shown.size) return null;
  return html`
    <${Card} title="Not confirmed">
      <div class="tree">
        <p>These may have gone out. Look each up, or send it again under the same id.</p>
        <ul class="plain">${[...shown].map(row)}</ul>
      </div>
    <//>
  `;
}

function Review({ api, party, draft, sends, onBack }) {
  const [{ isSending, problem }, setState] = useState({});
  // Fixed at the first send, so that a retry is the same trade.
  const term = useRef(draft.term);
  const top = useRef();
  useEffect(() => top.current.focus(), []);
  const confirm = async () => {
    setState({ isSending: true });
    const address = addressOf(party, draft);
    const wasInDoubt = sends.all().has(address);
    try {
      term.current ??= await termOf(api, draft);
      // Before it goes out, as this page may be gone by the time of the answer.
      sends.add(address, draft.id);
      await send(api, party, draft, term.current);
      // A user who has been signed out meanwhile does not see this answer.
      if (top.current?.isConnected) sends.forget(address);
      location.hash = address;
    } catch (problem) {
      const isInDoubt = wasInDoubt || LEAVE_IT_OPEN.includes(problem.code);
      if (!isInDoubt || ABOUT_EVERY_SEND.includes(problem.code)) sends.forget(address);
      setState({ problem });
    }
  };
  const due = draft.term && Object.values(draft.term).find((it) => it !== "0");
  const terms =
    draft.way === "mandates"
      ? `${party} submits it now, under mandates. It cannot be cancelled.`
      : `${draft.coordinator} coordinates${draft.coordinator === party ? ` ${format.list(sides(draft))}` : ""}. ` +
        `It is to settle ${due ? `by ${format.exactTime(due)}` : `within ${SPANS[draft.seconds]}`}, ` +
        "and can be cancelled until it is in flight.";
  return html`
    <div class="review" ref=${top} tabindex="-1">
      <${Card} title="Review trade ${draft.id}">
        <div class="tree">
          <ul class="plain">
            ${draft.legs.map(
              (leg) => html`
                <li>
                  <div class="leaf open">
                    <h3>${leg.sender === party ? "Deliver" : "Receive"}</h3>
                    <${Leg} leg=${leg} />
                  </div>
                </li>
              `,
            )}
          </ul>
          <p>${terms}</p>
          ${
            draft.way === "instructions" &&
            draft.namesSides &&
            html`<p>It settles only if its sides are exactly ${format.list(sides(draft))}.</p>`
          }
        </div>
      <//>
      ${
        problem &&
        html`
          <${Failed}
            problem=${problem}
            title=${titleOf(problem, draft.id, sends)}
          />
        `
      }
      <div class="actions">
        <button class="primary" disabled=${isSending} onClick=${confirm}>
          ${isSending ? "Sending…" : problem ? "Send again" : "Confirm and send"}
        </button>
        <button disabled=${isSending} onClick=${onBack}>Edit</button>
      </div>
    </div>
  `;
}

function Editor({ api, party, registry, first }) {
  const [draft, setDraft] = useState(first);
  const sends = unconfirmedSends(party);
  // An allegement does not say which sides were named, so the user has to fill those in first.
  const [isInReview, setInReview] = useState(first.isMatch && !first.namesSides);
  if (!isInReview) {
    return html`
      <${Unconfirmed} sends=${sends} />
      <${Form}
        ...${{ party, registry, draft }}
        onChange=${setDraft}
        onDone=${() => setInReview(true)}
      />
    `;
  }
  const legs = draft.legs.map((leg) => ({ ...leg, amount: leg.amount.replaceAll(",", "") }));
  return html`
    <${Review}
      ...${{ api, party, sends }}
      draft=${{ ...draft, legs }}
      onBack=${() => setInReview(false)}
    />
  `;
}

export function Instruct({ api, party, mayAct, route: [coordinator, trade_id] }) {
  const load = async (signal, known) =>
    known ?? {
      registry: await api.call("registry", {}, signal),
      first: trade_id
        ? matchingDraft(await api.call("instruction", { party, coordinator, trade_id }, signal))
        : blankDraft(party),
    };
  const result = usePolled(load, [party]);
  // The frame is redrawn twice a second, which lists of thousands of instruments can do without.
  const editor = useMemo(
    () => html`<${Editor} ...${{ api, party, ...result.data }} />`,
    [result.data],
  );
  return html`
    <${Heading}
      title=${trade_id ? "Match an instruction" : "New trade"}
      note="All of its legs settle together, or none does."
    />
    ${
      mayAct
        ? html`<${Loaded} result=${result} what="the form">${() => editor}<//>`
        : html`
            <div class="card">
              <${Empty} title="Your token is read-only">
                To trade, sign in with one that may act for ${party}.
              <//>
            </div>
          `
    }
  `;
}
