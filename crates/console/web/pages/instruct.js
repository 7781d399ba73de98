// The form for a new trade, or for this party's side of one that awaits it.

import { partiesOf, partyOf } from "../accounts.js";
import { unconfirmedSends } from "../api.js";
import { FIRST_PAGE } from "../directory.js";
import { AmountInput, CheckedInput, NameInput, digitsOf, typedAmount } from "../fields.js";
import { GuardedButton } from "../guard.js";
import { Card, Empty, Heading, Loaded, html, link, usePolled } from "../parts.js";
import { useMemo, useState } from "../vendor/hooks.js";
import { awaitsParty, dueBy, legsOf, standing } from "./instructions.js";
import { instructionOrNothing } from "./lookup.js";
import { Legs, Review, SPANS } from "./review.js";
import { Unconfirmed } from "./unconfirmed.js";

const MAX_LEGS = 64;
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

const counterparty = (leg, party) => partyOf(partyOf(leg.sender) === party ? leg.receiver : leg.sender);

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
    givenLegs: [],
    givenSides: [],
  };
}

/** What is on file under an id, which the user can add to and cannot change. */
function givenBy(instruction) {
  const { trade_id: id, coordinator, legs, sides, state } = instruction;
  const heard = standing(instruction);
  const waits = (state === "STATE_ALLEGED" ? heard[0] : instruction).settle_by !== "0";
  const due = dueBy(instruction);
  return {
    id,
    coordinator,
    givenLegs: legsOf(instruction),
    givenSides: sides.length ? sides : heard.map((it) => it.from),
    namesSides: !legs.length && heard.some((it) => it.names_sides),
    term: { settle_by: waits ? due : "0", expires_at: waits ? "0" : due },
    isMatch: true,
    isInstructed: legs.length > 0,
    isCoordinated: !legs.length && sides.length > 0,
  };
}

const takesSides = (party, { way, coordinator, namesSides, isCoordinated }) =>
  way === "instructions" && !isCoordinated && (coordinator === party || namesSides);

const namesIn = (text) => text.split(/[\s,]+/).filter(Boolean);

/** What is reviewed and sent. A field that the form does not show has no part in it. */
function completed(party, draft) {
  const typed = draft.legs.map((leg) => ({ ...leg, amount: digitsOf(leg.amount, leg.instrument) }));
  const legs = [...draft.givenLegs, ...typed];
  const sides = new Set([
    ...legs.flatMap(partiesOf),
    ...draft.givenSides,
    ...(takesSides(party, draft) ? namesIn(draft.otherSides) : []),
  ]);
  const amounts = draft.legs.map((leg) => typedAmount(leg.amount, leg.instrument));
  return { ...draft, legs, typed: amounts, sides: [...sides] };
}

function LegFields({ api, number, legCount, leg, party, registry, onChange, onRemove }) {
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
        <${AmountInput}
          api=${api}
          instrument=${leg.instrument}
          name="amount"
          required
          value=${leg.amount}
          onInput=${on((amount) => ({ amount }))}
        />
      </label>
      <label>
        Instrument
        <${NameInput}
          name="instrument"
          required
          value=${leg.instrument}
          onChange=${on((instrument) => ({ instrument }))}
          ...${{ registry, names: names(registry.instruments) }}
        />
      </label>
      <label>
        ${isDelivery ? "To" : "From"}
        <${NameInput}
          name="counterparty"
          required
          value=${other}
          onChange=${on((it) => between(party, it, isDelivery))}
          ...${{ registry, names: names(registry.parties).filter((it) => it !== party) }}
        />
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
      <${GuardedButton}
        key=${legCount}
        aria-label="Remove leg ${number}"
        question="Remove leg ${number}?"
        disabled=${legCount === 1}
        onPress=${onRemove}
      >
        Remove
      <//>
    </fieldset>
  `;
}

function Form({ api, party, registry, draft, onChange, onDone }) {
  const { legs, givenLegs, way, isMatch } = draft;
  const field = (name, on = "onInput") => ({
    name,
    value: draft[name],
    [on]: (event) => onChange({ [name]: event.target.value }),
  });
  const setLegs = (legs) => onChange({ legs });
  const add = () =>
    setLegs([...legs, blankLeg(party, legs.length ? counterparty(legs[0], party) : "", true)]);
  const legCount = givenLegs.length + legs.length;
  const parties = registry.parties.map((it) => it.name);
  const stranger =
    !registry.next_page_token && namesIn(draft.otherSides).find((name) => !parties.includes(name));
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
      <${Card} title="Legs of ${party}">
        ${
          givenLegs.length > 0 &&
          html`<div class="tree"><${Legs} party=${party} legs=${givenLegs} /></div>`
        }
        ${legs.map(
          (leg, index) => html`
            <${LegFields}
              ...${{ api, leg, party, registry, legCount, number: givenLegs.length + index + 1 }}
              onChange=${(changed) => setLegs(legs.with(index, changed))}
              onRemove=${() => setLegs(legs.toSpliced(index, 1))}
            />
          `,
        )}
        <footer>
          <button
            type="button"
            disabled=${legCount >= MAX_LEGS || draft.isInstructed}
            onClick=${add}
          >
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
                <${NameInput} ...${field("coordinator", "onChange")} required disabled=${isMatch} ...${{ registry, names: parties }} />
              </label>
              ${
                !isMatch &&
                html`
                  <label>
                    Settle within
                    <select ...${field("seconds", "onChange")}>
                      ${Object.entries(SPANS).map(
                        ([value, name]) => html`<option value=${value}>${name}</option>`,
                      )}
                    </select>
                  </label>
                `
              }
              ${
                takesSides(party, draft) &&
                html`
                  <label>
                    Sides of other legs, if any
                    <${CheckedInput}
                      ...${field("otherSides")}
                      fault=${stranger && `The registry has no party named ${stranger}.`}
                    />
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
                  onChange=${(event) => onChange({ namesSides: event.target.checked })}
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

/** `given` follows what the others instruct, for as long as the page is open. */
function Editor({ api, party, registry, given }) {
  const [edited, setEdited] = useState(() => ({ ...blankDraft(party), ...(given && { legs: [] }) }));
  const draft = { ...edited, ...given };
  // The legs that the user has typed for a counterparty stand in for any that it alleges later.
  const [toldBy] = useState(draft.givenLegs.map((leg) => counterparty(leg, party)));
  const typedFor = edited.legs.map((leg) => counterparty(leg, party));
  draft.givenLegs = draft.givenLegs.filter((leg) => {
    const other = counterparty(leg, party);
    return toldBy.includes(other) || !typedFor.includes(other);
  });
  const sends = unconfirmedSends(party);
  // An allegement does not say which sides were named, so the user has to fill those in first.
  const [isInReview, setInReview] = useState(draft.isMatch && !draft.namesSides);
  if (!isInReview) {
    return html`
      <${Unconfirmed} api=${api} party=${party} />
      <${Form}
        ...${{ api, party, registry, draft }}
        onChange=${(fields) => setEdited((latest) => ({ ...latest, ...fields }))}
        onDone=${() => setInReview(true)}
      />
    `;
  }
  return html`
    <${Review}
      ...${{ api, party, sends }}
      draft=${completed(party, draft)}
      onBack=${() => setInReview(false)}
    />
  `;
}

export function Instruct({ api, party, mayAct, route: [coordinator, trade_id] }) {
  const load = async (signal, known) => {
    const registry = known?.registry ?? (await api.call("registry", FIRST_PAGE, signal));
    if (!trade_id) return { registry };
    const instruction = await instructionOrNothing(api, party, coordinator, trade_id, signal);
    if (instruction && awaitsParty(instruction)) return { registry, given: givenBy(instruction) };
    return { registry, given: known?.given && { ...known.given, isClosed: true } };
  };
  const result = usePolled(load, [party]);
  const { registry, given } = result.data ?? {};
  // The frame is redrawn twice a second, which lists of thousands of instruments can do without.
  const editor = useMemo(
    () =>
      trade_id && !given
        ? html`
            <div class="card">
              <${Empty} title="Nothing awaits ${party} under this id">
                <a href=${link("instructions", coordinator, trade_id)}>Look it up</a>
              <//>
            </div>
          `
        : html`<${Editor} ...${{ api, party, registry, given }} />`,
    [registry, JSON.stringify(given)],
  );
  return html`
    <${Heading}
      title=${trade_id ? "Match an instruction" : "New trade"}
      note="All of its legs settle together, or none does. For securities against one payment, choose New offer."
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
