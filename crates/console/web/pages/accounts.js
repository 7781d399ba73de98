// A party's accounts, and what it has frozen as an issuer. Every change is reviewed before it is sent.

import { faultOfAccount, fullName, partyOf } from "../accounts.js";
import { changes } from "../feed.js";
import { CheckedInput } from "../fields.js";
import * as format from "../format.js";
import { GuardedButton } from "../guard.js";
import { Badge, Card, Empty, Heading, Loaded, Table, html, link, usePolled } from "../parts.js";
import { SendProblem, newChangeId, useSend } from "../sending.js";
import { useEffect, useMemo, useRef, useState } from "../vendor/hooks.js";

/** @import { Api, PageProps } from "../types.js" */
/** @typedef {{account: string, state: string, frozen_instruments: string[], frozen_by_resumption: boolean}} Status */
/** @typedef {{offset: string, accounts: Status[], next_page_token: string, instruments_frozen_by_resumption: string[]}} Listing */
/** @typedef {{account: string, state: string, instrument?: string, as_of?: string}} Setting */
/** @typedef {{api: Api, party: string, mayAct: boolean, nextChange: () => Promise<void>, propose: (setting: Setting) => void, pages: Map<string, string>}} Shared */

const PAGE_SIZE = 200;
const EVERY_MS = 2000;
const [HOLDERS_PER_PAGE, MOST_PAGES_OF_HOLDERS] = [10_000, 10];
const NEW_EFFECT = "Trades can then name it. An account can be closed, and is never removed.";
/** @type {Record<string, {verb: string, tone: string, effect: string}>} */
const STATES = {
  STATE_OPEN: { verb: "Open", tone: "good", effect: "Your freeze or closure ends. One by anybody else stands until they lift it." },
  STATE_FROZEN: {
    verb: "Freeze",
    tone: "warning",
    effect: "No later trade can debit it. It can still be credited, and its instructions wait.",
  },
  STATE_CLOSED: { verb: "Close", tone: "quiet", effect: "It must be empty, and can then be neither debited nor credited." },
};

/** @type {(setting: Setting) => string} */
const subjectOf = ({ account, instrument }) => {
  if (instrument) return `${instrument} in ${account === "*" ? "every account" : account}`;
  return account === "*" ? "all that the resumed log has frozen" : account;
};

/** @type {(setting: Setting) => string} */
const titleOf = (setting) => `${STATES[setting.state].verb} ${subjectOf(setting)}`;

/** @param {Shared & {setting: Setting}} props */
const Propose = ({ setting, mayAct, propose }) => html`
  <button aria-label=${titleOf(setting)} disabled=${!mayAct} onClick=${() => propose(setting)}>
    ${STATES[setting.state].verb}
  </button>
`;

/** @param {Shared & {as_of: string}} props */
const Reopen = ({ as_of, ...shared }) => html`
  <div class="fields">
    <p>
      The resumed log may have lost your last freezes, so it has frozen every account and instrument. Freeze again what should stay
      frozen, and then open all the rest.
    </p>
    <div class="actions"><${Propose} ...${shared} setting=${{ account: "*", state: "STATE_OPEN", as_of }} /></div>
  </div>
`;

/** @type {(api: Api, party: string, account: string, signal: AbortSignal) => Promise<Status | null>} */
const ownAccount = (api, party, account, signal) =>
  api.call("accounts", { party, account }, signal).then(
    (/** @type {Listing} */ it) => it.accounts[0],
    (/** @type {{code: string}} */ problem) => (problem.code === "UNKNOWN_ACCOUNT" ? null : Promise.reject(problem)),
  );

/** @type {(setting: Setting) => boolean} */
const isNew = ({ state, as_of }) => state === "STATE_OPEN" && !as_of;

/**
 * Why the setting may not be of the account that its user means. An issuer cannot know which accounts exist, but it
 * knows which have held its instrument.
 *
 * @type {(api: Api, party: string, setting: Setting, signal: AbortSignal) => Promise<string>}
 */
async function doubtAbout(api, party, setting, signal) {
  const { account, instrument, state } = setting;
  if (isNew(setting)) {
    const known = await ownAccount(api, party, account, signal);
    return known ? `${account} exists already, and is ${format.words(known.state).toLowerCase()}.` : "";
  }
  if (!instrument || state !== "STATE_FROZEN") return "";
  const holders = { party, instrument, as_issuer: true, with_emptied: true, page_size: HOLDERS_PER_PAGE };
  for (let pages = 0, page_token = ""; pages < MOST_PAGES_OF_HOLDERS; pages++) {
    const page = await api.call("balances", { ...holders, page_token }, signal);
    if (page.balances.some((/** @type {{owner: string}} */ it) => it.owner === account)) return "";
    page_token = page.next_page_token;
    if (!page_token) return `${account} has never held ${instrument}. If the name is misspelt, this freezes nothing, and the real account goes on delivering.`;
  }
  return `${instrument} has too many holders to look for ${account}. Check the name, since a misspelt one freezes nothing.`;
}

/**
 * An opening names the offset of what its user saw, so that it cannot lift a colleague's later freeze.
 *
 * @param {{api: Api, party: string, setting: Setting, onDone: (isSent?: boolean) => void}} props
 */
function Review({ api, party, setting, onDone }) {
  const sending = useSend(api, "set-account", ["ID_CONFLICT"]);
  const top = useRef(null);
  useEffect(() => top.current.focus(), []);
  const send = async () => {
    const freeze = setting.state === "STATE_FROZEN" ? { party, what: `The freeze of ${subjectOf(setting)}` } : undefined;
    if (await sending.send(() => ({ party, change_id: newChangeId(), ...setting }), freeze)) onDone(true);
  };
  const check = usePolled(async (/** @type {AbortSignal} */ signal, /** @type {string} */ known) => known ?? doubtAbout(api, party, setting, signal), [setting]);
  const doubt = check.data ?? (check.problem && `The account's name could not be checked. ${check.problem.message}`);
  const isBarred = doubt === undefined || (isNew(setting) && !!check.data);
  return html`
    <div class="review" ref=${top} tabindex="-1">
      <${Card} title="Review">
        <div class="tree">
          <h3>${titleOf(setting)}</h3>
          ${!isBarred && html`<p>${isNew(setting) ? NEW_EFFECT : STATES[setting.state].effect}</p>`}
          ${doubt && html`<p class="caution" role="status">${doubt}</p>`}
        </div>
        <${SendProblem} sending=${sending} refused="Not changed" />
        <footer class="actions">
          <button disabled=${sending.isSending} onClick=${() => onDone()}>Back</button>
          <${GuardedButton} class="primary" question="${titleOf(setting)}?" disabled=${sending.isSending || isBarred} onPress=${send}>
            ${sending.isSending ? "Sending…" : "Confirm and send"}
          <//>
        </footer>
      <//>
    </div>
  `;
}

/**
 * @param {Shared} shared
 * @param {object} request
 * @returns {{result: {data?: Listing}, paging: unknown}}
 */
function useListing({ api, party, nextChange, pages }, request) {
  // A review takes the listing's place, and leads back to the same page.
  const [page_token, turnTo] = useState(pages.get(JSON.stringify(request)) ?? "");
  pages.set(JSON.stringify(request), page_token);
  const asked = { party, page_token, page_size: PAGE_SIZE, ...request };
  const result = usePolled((/** @type {AbortSignal} */ signal) => api.call("accounts", asked, signal), [asked], EVERY_MS, nextChange);
  const next = result.data?.next_page_token;
  const paging =
    (page_token || next) &&
    html`
      <footer class="actions">
        <button disabled=${!page_token} onClick=${() => turnTo("")}>First page</button>
        <button disabled=${!next} onClick=${() => turnTo(next)}>Next page</button>
      </footer>
    `;
  return { result, paging };
}

/** @param {Shared & {account: string}} props `account` is empty for all. */
function Own({ account, ...shared }) {
  const { result, paging } = useListing(shared, { account });
  /** @type {(row: Status, state: string) => unknown} */
  const action = (row, state) => {
    const as_of = state === "STATE_OPEN" ? result.data?.offset : undefined;
    const isIdle = state === row.state && !row.frozen_by_resumption;
    if (isIdle || (row.state === "STATE_CLOSED" && state === "STATE_FROZEN")) return null;
    return html`<${Propose} key=${state} ...${shared} setting=${{ account: row.account, state, as_of }} />`;
  };
  /** @type {{title: string, kind?: string, cell: (row: Status) => unknown}[]} */
  const columns = [
    { title: "Account", kind: "lead", cell: (row) => html`<a class="id" href=${link("holdings", ...row.account.split("/"))}>${row.account}</a>` },
    {
      title: "State",
      cell: (row) => html`
        <${Badge} tone=${STATES[row.state].tone}>${format.words(row.state)}<//>
        ${row.frozen_by_resumption && html`<div class="quiet">As the log has been resumed</div>`}
      `,
    },
    { title: "Frozen by issuers", cell: (row) => row.frozen_instruments.join(" ") || "–" },
    { title: "Change", cell: (row) => html`<div class="actions">${Object.keys(STATES).map((it) => action(row, it))}</div>` },
  ];
  /** @param {Listing} listing */
  const show = ({ offset, accounts }) => html`
    ${accounts.some((it) => it.frozen_by_resumption) && html`<${Reopen} ...${shared} as_of=${offset} />`}
    <${Table} columns=${columns} rows=${accounts} rowKey=${(/** @type {Status} */ it) => it.account} />${paging}
  `;
  return html`<${Card} title="Accounts of ${shared.party}"><${Loaded} result=${result} what="accounts">${show}<//><//>`;
}

/** @param {Shared} shared */
function Supervised(shared) {
  const { result, paging } = useListing(shared, { as_issuer: true });
  /** @type {{title: string, kind?: string, cell: (row: Setting) => unknown}[]} */
  const columns = [
    { title: "Account", kind: "lead", cell: (row) => (row.account === "*" ? "All, as the log has been resumed" : row.account) },
    { title: "Instrument", cell: (row) => row.instrument },
    { title: "Change", cell: (row) => html`<${Propose} ...${shared} setting=${row} />` },
  ];
  /** @param {Listing} listing */
  const show = ({ offset: as_of, accounts, instruments_frozen_by_resumption }) => {
    const rows = [{ account: "*", frozen_instruments: instruments_frozen_by_resumption }, ...accounts].flatMap(
      ({ account, frozen_instruments }) => frozen_instruments.map((instrument) => ({ account, instrument, state: "STATE_OPEN", as_of })),
    );
    return rows.length
      ? html`<${Table} columns=${columns} rows=${rows} rowKey=${subjectOf} />${paging}`
      : html`<${Empty} title="Nothing is frozen">An issuer can freeze what any account holds of its instruments.<//>`;
  };
  /** @param {SubmitEvent & {target: HTMLFormElement}} event */
  const freeze = (event) => {
    event.preventDefault();
    const [account, instrument] = ["holder", "instrument"].map((it) => String(new FormData(event.target).get(it)).trim());
    shared.propose({ account, instrument, state: "STATE_FROZEN" });
  };
  const [holder, setHolder] = useState("");
  const type = (/** @type {{target: HTMLInputElement}} */ { target }) => setHolder(target.value.trim());
  const form = html`
    <form class="fields" onSubmit=${freeze}>
      <label>
        The holder's account, by its full name
        <${CheckedInput} name="holder" required onInput=${type} fault=${faultOfAccount(partyOf(holder), holder)} />
      </label>
      <label>Instrument <${CheckedInput} name="instrument" required /></label>
      <div class="actions"><button>Freeze a holding</button></div>
    </form>
  `;
  return html`
    <${Card} title="Frozen by ${shared.party} as an issuer">
      <${Loaded} result=${result} what="freezes">${show}<//>
      ${shared.mayAct && form}
    <//>
  `;
}

/** @param {Shared} props */
function NewAccount({ party, propose }) {
  const [name, setName] = useState("");
  const type = (/** @type {{target: HTMLInputElement}} */ { target }) => setName(target.value);
  /** @param {Event} event */
  const open = (event) => (event.preventDefault(), propose({ account: fullName(party, name), state: "STATE_OPEN" }));
  const fault = name && fullName(party, name) === party ? "Give a name other than the party's own." : faultOfAccount(party, name);
  return html`
    <${Card} title="New sub-account" aside="Its name is shown to the parties and issuers of its trades">
      <form class="fields" onSubmit=${open}>
        <label>Name <${CheckedInput} name="name" required onInput=${type} fault=${fault} /></label>
        <div class="actions"><button>Review</button></div>
      </form>
    <//>
  `;
}

/**
 * A search field for one of the party's accounts. `onChoose` gets its full name, or nothing for all.
 *
 * @param {{api: Api, party: string, chosen: string, onChoose: (account: string) => void}} props
 */
export function AccountFilter({ api, party, chosen, onChoose }) {
  const load = async (/** @type {AbortSignal} */ signal) => chosen && ownAccount(api, party, chosen, signal);
  const isUnknown = usePolled(load, [party, chosen], EVERY_MS).data === null;
  const [typed, setTyped] = useState(chosen);
  const type = (/** @type {{target: HTMLInputElement}} */ { target }) => setTyped(target.value);
  /** @param {Event} event */
  const choose = (event) => (event.preventDefault(), onChoose(typed.trim() && fullName(party, typed)));
  return html`
    <form class="actions" role="search" onSubmit=${choose}>
      <${CheckedInput} name="account" aria-label="Account" placeholder="All accounts" value=${typed} onInput=${type} fault=${faultOfAccount(party, typed)} />
      <button>Show</button>
      ${isUnknown && html`<span role="alert"><${Badge} tone="bad">${chosen} has never been opened<//></span>`}
    </form>
  `;
}

/** @param {PageProps} props */
export function Accounts({ api, party, mayAct }) {
  const { nextChange, announce } = useMemo(changes, []);
  const [[setting, propose], [account, choose]] = [useState(undefined), useState("")];
  const own = { parties: [party], without_members: true };
  const registry = usePolled((/** @type {AbortSignal} */ signal) => api.call("registry", own, signal), [party], 30_000);
  const [pages, [done, setDone]] = [useMemo(() => new Map(), []), useState("")];
  const shared = { api, party, mayAct, nextChange, propose, pages };
  const listings = html`
    ${done && html`<p role="status">Done: ${done}.</p>`}
    <${Own} key=${account} ...${shared} account=${account} />
    ${mayAct && html`<${NewAccount} ...${shared} />`}
    ${registry.data?.parties[0]?.is_issuer && html`<${Supervised} ...${shared} />`}
  `;
  const onDone = (isSent = false) => (announce(), setDone(isSent ? titleOf(setting) : ""), propose(undefined));
  return html`
    <${Heading} title="Accounts" note="Each holds its own securities. Offers are paid from the main account.">
      ${!setting && html`<${AccountFilter} api=${api} party=${party} chosen=${account} onChoose=${choose} />`}
    <//>
    ${setting ? html`<${Review} ...${{ api, party, setting, onDone }} />` : listings}
  `;
}
