// What the party has let others do in its name, how much of that is used, and a form to change it.

import { Problem } from "../api.js";
import { quantity, quantityOfEach } from "../directory.js";
import { changes } from "../feed.js";
import { AmountInput, NameInput, checkAmounts, digitsOf, typedAmount } from "../fields.js";
import * as format from "../format.js";
import { GuardedButton } from "../guard.js";
import { Card, Empty, Heading, Loaded, Table, html, usePolled } from "../parts.js";
import { SendProblem, newChangeId, useSend } from "../sending.js";
import { useMemo, useRef, useState } from "../vendor/hooks.js";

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
/** In place of a span: until the mandate that is being amended expires. */
const SAME_EXPIRY = "same";

const after = (now, seconds) => String(Number(now) + seconds * 1e6);

/** `change(make)` sends what `make` returns, given the log's time. It takes effect at most once. */
function useChange(api, party, onChanged) {
  const sending = useSend(api, "set-mandates", ["EXPIRED", "ID_CONFLICT"]);
  const change = async (make, retraction) => {
    const answer = await sending.send(async () => {
      const { now } = await api.call("offset").catch((problem) => {
        // No quota may stop a revocation, so the node then chooses its expiry.
        if (retraction && problem.code === "QUOTA_EXCEEDED") return {};
        throw problem;
      });
      const expires_at = now && after(now, CHANGE_WITHIN_SECONDS);
      return { grantor: party, change_id: newChangeId(), expires_at, ...(await make(now)) };
    }, retraction);
    onChanged();
    return answer;
  };
  return { sending, change };
}

function Granted({ api, party, mayAct, result, onChanged }) {
  const { sending, change } = useChange(api, party, onChanged);
  const instruments = ({ instruments: all }) =>
    all.slice(0, SHOWN_INSTRUMENTS).join(" ") +
    (all.length > SHOWN_INSTRUMENTS ? ` and ${all.length - SHOWN_INSTRUMENTS} more` : "");
  const used = (direction) => (row) =>
    row.used
      ? [row.used[direction], row.total_limit].map((it) => quantityOfEach(it, row.instruments)).join(" of ")
      : "No limit";
  const revoke = (row) => html`
    <${GuardedButton}
      alwaysAsks
      aria-label="Revoke ${row.instruments[0]} from ${row.grantee}"
      question="Revoke ${instruments(row)} from ${row.grantee}?"
      subject=${row.instruments}
      disabled=${!mayAct || sending.isSending}
      onPress=${() =>
        change(() => ({ revoke: [{ grantee: row.grantee, instruments: row.instruments }] }), {
          party,
          what: `The revocation of ${row.grantee}'s mandate for ${instruments(row)}`,
        })}
    >
      Revoke
    <//>
  `;
  const columns = [
    { title: "Grantee", cell: (row) => html`<strong>${row.grantee}</strong>` },
    { title: "Instruments", cell: instruments },
    { title: "Rights", cell: (row) => (row.frozen ? "Frozen: grant it again" : row.rights.map(format.words).join(", ")) },
    { title: "Each trade", kind: "number long", cell: (row) => quantityOfEach(row.limit, row.instruments) },
    { title: "Sent", kind: "number long", cell: used("sent") },
    { title: "Received", kind: "number long", cell: used("received") },
    { title: "Expires", cell: (row) => format.time(row.expires_at) },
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
      <${SendProblem} sending=${sending} refused="Not revoked" />
    <//>
  `;
}

const mandateFor = (mandates, { grantee, instrument }) =>
  mandates.find((it) => it.grantee === grantee && it.instruments.includes(instrument));

/** What the form holds until the user changes it: the terms of the mandate on file, if there is one. */
const fieldsOf = (mandate, instrument) => ({
  rights: mandate?.rights ?? [],
  limit: mandate ? quantity(mandate.limit, instrument) : "",
  total_limit: mandate?.used ? quantity(mandate.total_limit, instrument) : "",
  seconds: mandate ? SAME_EXPIRY : Object.keys(SPANS)[0],
  expires_at: mandate?.expires_at,
});

/** In words, if these fields would let the grantee move again what a total limit has counted. */
function refill(mandate, { instrument, total_limit, renew }) {
  if (!mandate?.used) return undefined;
  if (!total_limit) return `This removes the total limit of ${quantity(mandate.total_limit, instrument)}.`;
  if (!renew) return undefined;
  return `Renewing it starts the count at zero, so ${mandate.grantee} can move the whole total again.`;
}

/** What the user is asked before a grant is sent. */
function termsInWords({ grantee, instrument, rights, limit, total_limit, seconds, expires_at }) {
  const verbs = format.list(rights.map((it) => format.words(it).toLowerCase()));
  const total = total_limit ? `${total_limit} in all` : "with no total limit";
  const kept = format.isNever(expires_at) ? "with no end" : `until ${format.time(expires_at ?? 0)}`;
  const span = seconds === SAME_EXPIRY ? kept : `for ${SPANS[seconds]}`;
  return `Let ${grantee} ${verbs} ${instrument} in your name, up to ${limit} in each trade and ${total}, ${span}?`;
}

function Grant({ api, party, registry, mandates, onChanged }) {
  const { sending, change } = useChange(api, party, onChanged);
  const form = useRef();
  const [edits, setEdits] = useState({});
  const onFile = mandateFor(mandates, edits);
  const fields = { grantee: "", instrument: "", ...fieldsOf(onFile, edits.instrument), ...edits };
  if (!onFile && fields.seconds === SAME_EXPIRY) fields.seconds = fieldsOf().seconds;
  const { grantee, instrument, rights, seconds } = fields;

  const request = async (now) => {
    // To the API, naming no rights stands for two of them.
    if (!rights.length)
      throw new Problem({ code: "INVALID_REQUEST", message: "Choose at least one right." });
    const latest = await api.call("mandates", { grantor: party, grantee, min_offset: now });
    const terms = (mandate) => JSON.stringify(fieldsOf(mandate));
    if (terms(mandateFor(latest.mandates, fields)) !== terms(onFile)) {
      const message = "This mandate has changed meanwhile. Check the form, and grant it again.";
      throw new Problem({ code: "INVALID_REQUEST", message });
    }
    const typed = [fields.limit, fields.total_limit].map((it) => typedAmount(it, instrument));
    await checkAmounts(api, [instrument], typed);
    const mandate = {
      grantee,
      instruments: [instrument],
      rights,
      limit: digitsOf(fields.limit, instrument),
      total_limit: digitsOf(fields.total_limit, instrument) || "0",
      expires_at: seconds === SAME_EXPIRY ? fields.expires_at : after(now, seconds),
    };
    return { grant: [mandate], as_of: latest.offset, renew: !!(onFile?.used && fields.renew) };
  };
  const grant = async (event) => {
    event.preventDefault();
    if (await change(request)) setEdits((latest) => (latest === edits ? {} : latest));
  };

  const edit = (name, value) => setEdits((latest) => ({ ...latest, [name]: value }));
  const field = (name, on = "onInput") => ({
    name,
    value: fields[name],
    [on]: (event) => edit(name, event.target.value),
  });
  const choice = ([right, text]) => html`
    <label class="choice boxed">
      <input
        type="checkbox"
        name="rights"
        value=${right}
        checked=${rights.includes(right)}
        onChange=${() => edit("rights", new FormData(form.current).getAll("rights"))}
      />
      <span>
        <strong>${format.words(right)}</strong>
        <span class="quiet">${text}</span>
      </span>
    </label>
  `;
  const grantees = registry.parties.map((it) => it.name).filter((name) => name !== party);
  const spans = [...(onFile ? [[SAME_EXPIRY, "Keep its expiry"]] : []), ...Object.entries(SPANS)];
  const warning = refill(onFile, fields);
  return html`
    <form ref=${form} onSubmit=${grant}>
      <${Card}
        title=${onFile ? "Amend a mandate" : "New mandate"}
        aside=${
          onFile
            ? "What you do not change stays as it is"
            : "To amend one, choose its grantee and instrument"
        }
      >
        <fieldset class="fields" aria-label="Rights">${Object.entries(RIGHTS).map(choice)}</fieldset>
        <div class="fields">
          <label>
            Grantee
            <${NameInput} ...${field("grantee", "onChange")} required ...${{ registry, names: grantees }} />
          </label>
          <label>
            Instrument
            <${NameInput} ...${field("instrument", "onChange")} required ...${{ registry, names: registry.instruments.map((it) => it.name) }} />
          </label>
          <label>
            Limit for each trade
            <${AmountInput} ...${{ api, instrument }} ...${field("limit")} required />
          </label>
          <label>
            Total limit, if any
            <${AmountInput} ...${{ api, instrument }} ...${field("total_limit")} />
          </label>
          <label>
            Lasts
            <select ...${field("seconds", "onChange")}>
              ${spans.map(
                ([value, name]) => html`<option key=${value} value=${value}>${name}</option>`,
              )}
            </select>
          </label>
        </div>
        ${
          onFile?.used &&
          html`
            <label class="choice boxed">
              <input
                type="checkbox"
                name="renew"
                checked=${!!fields.renew}
                onChange=${(event) => edit("renew", event.target.checked)}
              />
              <span>
                <strong>Renew it</strong>
                <span class="quiet">Its total then counts from zero.</span>
              </span>
            </label>
          `
        }
        ${warning && html`<p class="caution" role="status">${warning}</p>`}
        <${SendProblem} sending=${sending} refused="Not accepted" />
      <//>
      <${GuardedButton}
        type="submit"
        class="primary"
        alwaysAsks=${!!(grantee && instrument && fields.limit && rights.length)}
        question="${termsInWords(fields)} ${warning ?? ""}"
        disabled=${sending.isSending}
        onPress=${() => form.current.requestSubmit()}
      >
        ${sending.isSending ? "Sending…" : "Grant"}
      <//>
    </form>
  `;
}

export function Mandates({ api, party, mayAct, registry }) {
  const { nextChange, announce: onChanged } = useMemo(changes, []);
  const load = (signal) => api.call("mandates", { grantor: party }, signal);
  const result = usePolled(load, [party], EVERY_MS, nextChange);
  const form = (registry) => html`
    <${Grant} ...${{ api, party, registry, onChanged }} mandates=${result.data.mandates} />
  `;
  return html`
    <${Heading} title="Mandates" note="Limits are for each instrument by itself." />
    <${Granted} ...${{ api, party, mayAct, result, onChanged }} />
    ${mayAct && result.data && html`<${Loaded} result=${registry} what="the form">${form}<//>`}
  `;
}
