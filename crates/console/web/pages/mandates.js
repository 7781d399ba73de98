// What the party has let others do in its name, how much of that is used, and a form to change it.

import { Problem } from "../api.js";
import * as format from "../format.js";
import { Card, Empty, Failed, Heading, Loaded, Table, html, usePolled } from "../parts.js";
import { useRef, useState } from "../vendor/hooks.js";
import { AMOUNT_PATTERN, Options } from "./instruct.js";

const SHOWN_ROWS = 200;
const SHOWN_INSTRUMENTS = 8;
const EVERY_MS = 2000;
const CHANGE_WITHIN_SECONDS = 10;
const SPANS = { 3600: "1 hour", 86400: "24 hours", 2592000: "30 days" };
const RIGHTS = {
  RIGHT_RECEIVE: "It can pay you, and take nothing.",
  RIGHT_SEND: "It can transfer your holding to anybody.",
  RIGHT_ISSUE: "It can create what you issue.",
  RIGHT_REDEEM: "It can destroy your holding.",
};
/** The latest moment that a date can show. */
const LAST_OFFSET = 253_402_300_799e6;

/** `change(make)` sends what `make` returns, given a way to turn seconds from now into an offset. */
function useChange(api, party) {
  const [state, setState] = useState({});
  const change = async (make) => {
    setState({ isSending: true });
    try {
      const { now } = await api.call("offset");
      const after = (seconds) => String(Number(now) + seconds * 1e6);
      const expires_at = after(CHANGE_WITHIN_SECONDS);
      await api.call("set-mandates", { grantor: party, expires_at, ...make(after) });
      setState({});
      return true;
    } catch (problem) {
      setState({ problem });
    }
  };
  return { ...state, change };
}

const Refusal = ({ problem }) =>
  problem &&
  html`
    <${Failed}
      problem=${problem}
      title=${problem.retryable ? `Not confirmed. Check the list in ${CHANGE_WITHIN_SECONDS} s.` : "Not accepted"}
    />
  `;

function Granted({ api, party, mayAct }) {
  const load = (signal) => api.call("mandates", { grantor: party }, signal);
  const result = usePolled(load, [party], EVERY_MS);
  const { isSending, problem, change } = useChange(api, party);
  const instruments = ({ instruments: all }) =>
    all.slice(0, SHOWN_INSTRUMENTS).join(" ") +
    (all.length > SHOWN_INSTRUMENTS ? ` and ${all.length - SHOWN_INSTRUMENTS} more` : "");
  const used = (direction) => (row) =>
    row.used ? `${format.amount(row.used[direction])} of ${format.amount(row.total_limit)}` : "No limit";
  const revoke = ({ grantee, instruments }) => html`
    <button
      aria-label="Revoke ${instruments[0]} from ${grantee}"
      disabled=${!mayAct || isSending}
      onClick=${() => change(() => ({ revoke: [{ grantee, instruments }] }))}
    >
      Revoke
    </button>
  `;
  const columns = [
    { title: "Grantee", cell: (row) => html`<strong>${row.grantee}</strong>` },
    { title: "Instruments", cell: instruments },
    { title: "Rights", cell: (row) => row.rights.map(format.words).join(", ") },
    { title: "Each trade", kind: "number", cell: (row) => format.amount(row.limit) },
    { title: "Sent", kind: "number", cell: used("sent") },
    { title: "Received", kind: "number", cell: used("received") },
    {
      title: "Expires",
      cell: (row) => (Number(row.expires_at) > LAST_OFFSET ? "Never" : format.time(row.expires_at)),
    },
    { title: "Change", cell: revoke },
  ];
  const show = ({ mandates }) =>
    mandates.length
      ? html`
          <${Table}
            columns=${columns}
            rows=${mandates.slice(0, SHOWN_ROWS)}
            rowKey=${(it) => `${it.grantee} ${it.instruments[0]}`}
          />
          ${
            mandates.length > SHOWN_ROWS &&
            html`
              <footer class="quiet">
                The first ${SHOWN_ROWS} of ${format.amount(mandates.length)}. The command line lists
                them all.
              </footer>
            `
          }
        `
      : html`<${Empty} title="No mandates">Nobody else can submit a trade for ${party}.<//>`;
  return html`
    <${Card}
      title="Granted by ${party}"
      aside=${result.data && `As of ${format.time(result.data.offset)}`}
    >
      <${Loaded} result=${result} what="mandates">${show}<//>
      <${Refusal} problem=${problem} />
    <//>
  `;
}

function Grant({ api, party, registry }) {
  const { isSending, problem, change } = useChange(api, party);
  const form = useRef();
  const grant = async (event) => {
    event.preventDefault();
    const fields = new FormData(form.current);
    const amount = (name) => fields.get(name).replaceAll(",", "") || "0";
    const mandate = (after) => ({
      grantee: fields.get("grantee"),
      instruments: [fields.get("instrument")],
      rights: fields.getAll("rights"),
      limit: amount("limit"),
      total_limit: amount("total_limit"),
      expires_at: after(fields.get("seconds")),
    });
    const request = (after) => {
      // To the API, naming no rights stands for two of them.
      if (!fields.has("rights"))
        throw new Problem({ code: "INVALID_REQUEST", message: "Choose at least one right." });
      return { grant: [mandate(after)] };
    };
    if (await change(request)) form.current?.reset();
  };
  const names = (things) => things.map((it) => it.name).filter((name) => name !== party);
  const choice = ([right, text]) => html`
    <label class="choice boxed">
      <input type="checkbox" name="rights" value=${right} />
      <span>
        <strong>${format.words(right)}</strong>
        <span class="quiet">${text}</span>
      </span>
    </label>
  `;
  return html`
    <form ref=${form} onSubmit=${grant}>
      <${Card} title="New mandate" aside="It replaces any for this grantee and instrument">
        <fieldset class="fields" aria-label="Rights">${Object.entries(RIGHTS).map(choice)}</fieldset>
        <div class="fields">
          <label>
            Grantee
            <select name="grantee" required><${Options} names=${names(registry.parties)} /></select>
          </label>
          <label>
            Instrument
            <select name="instrument" required>
              <${Options} names=${registry.instruments.map((it) => it.name)} />
            </select>
          </label>
          <label>
            Limit for each trade
            <input name="limit" inputmode="numeric" required pattern=${AMOUNT_PATTERN} />
          </label>
          <label>
            Total limit, if any
            <input name="total_limit" inputmode="numeric" pattern=${AMOUNT_PATTERN} />
          </label>
          <label>
            Lasts
            <select name="seconds">
              ${Object.entries(SPANS).map(
                ([value, name]) => html`<option value=${value}>${name}</option>`,
              )}
            </select>
          </label>
        </div>
        <${Refusal} problem=${problem} />
      <//>
      <button class="primary" disabled=${isSending}>${isSending ? "Sending…" : "Grant"}</button>
    </form>
  `;
}

export const Mandates = ({ api, party, mayAct, registry }) => html`
  <${Heading} title="Mandates" note="Limits are for each instrument, in its smallest unit." />
  <${Granted} ...${{ api, party, mayAct }} />
  ${mayAct && registry.data && html`<${Grant} ...${{ api, party }} registry=${registry.data} />`}
`;
